# A ready observer held a transfer for over 15 s

**Found by** `historycheck -scenario power-losses -seed 41`, as `ready-but-not-finalizing`. It failed in one of four further runs, and in another a transfer took 12 s.

**Cause.** After a failover, the process at a validator's address is the standby. It stated that it was in service, but dropped an observer's batches without a receipt.
A missing receipt only freed the connection's window. The entry waited for its repeat, after up to 4 s, which went to a random validator.
A restart of the recipient, which empties its pool, cost the same. Four such losses in a row make 15 s. We had also suspected the pool, which was not involved.

**Fix.** A standby in service takes those batches. An entry is due again when its batch gets no receipt, or when its recipient disconnects, reconnects or leaves service.

**Tests.** `TestStandbyInServiceTakesTheEntriesOfAnObserver`, `TestEntryWithoutAReceiptGoesToAnotherValidator` and `TestEntryIsSentAgainAfterItsRecipientRestarts` fail without it.

## `pruned` for a block that was served later

Another run of that seed reported `pruned-but-stored`; its record was not kept. The scenario `late-backfill` yields that violation each time: after a snapshot restore, a node fetches the start of
its gap for the proof of the blocks before it, and until a peer serves them it truthfully reports the gap. The checker assumed that only archives fill gaps.
The node now logs each such fetch, and the checker excuses only those heights, and only if the node had never listed them. So it still rejects a block that a power loss has taken,
as a wrong order of the era handover's writes would cause. No run has shown that.
