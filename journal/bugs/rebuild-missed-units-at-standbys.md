# A rebuild missed the units that standbys held

**Found by** an independent test of the fixes for standbys. It is a remainder of [this bug](standby-passed-the-rebuild-guard.md).

**Symptom.** In a partition, standbys fetched a validator's last units, which no holder had. That validator lost its home and was rebuilt with a response from every holder.
It signed those sequences again, and was banned when a standby next got its key's connections.

**Cause.** The rebuild assumes one DAG per key. A standby kept its DAG in memory and in its log.

**Options.** Querying standbys would miss one that is stopped or cut off, and nobody knows how many exist. Discarding only at a start and in standby mode failed for a standby that was cut off during the rebuild.
Discarding at its next connection failed for two such standbys: they restored each other's units, and one reported them through the other as a relay.

**Fix.** A home without signing state discards its DAG at its start, on entering standby mode, and whenever no lease holder is connected, not counting a connection that has just begun. It takes units only from lease holders.
The holders that kept their state weigh over a third, so the rebuild needs none of these units.

**Test.** `TestRebuiltKeyConflictsWithNoUnitOfAStandby`, with standbys that run, are stopped, or are cut off during the rebuild.

**Cost.** Such a home fetches the era's units again after each of these events, and gets those of a rebuilt or confirmed home only through other validators. A standby of 0.5.0 keeps its units.
