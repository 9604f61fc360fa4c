# A new standby could not relay its start-up query

**Found by** an independent test of the fixes for standbys. It is a regression of [this fix](recovered-validator-in-standby-mode.md).

**Symptom.** One of four validators had no inbound port. A new standby of another served no client for two eras, or indefinitely on a halted chain.

**Cause.** Its read barrier needs a quorum of the other holders, and only validator connections carried relayed messages.

**Fix.** A standby without a barrier relays its query through any reachable validator. The relay returns the response with that query's nonce to the standby, and charges the budgets of the standby's key.

**Test.** `TestNewStandbyRelaysItsQueryToAnUnreachableHolder`.

**Cost.** A relay of 0.5.0 ignores the query, so the standby needs one upgraded peer.
