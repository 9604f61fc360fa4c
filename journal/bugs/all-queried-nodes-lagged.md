# A final transfer was not found if all queried nodes lagged

**Found by** an independent test of the clients. It was the limit of [an earlier fix](lagging-nodes-ended-a-lookup.md).

**Symptom.** A node serves look-ups until its last block is 10 s old. If all listed nodes were behind, a final transfer got `ErrNotFound`.

**Cause.** The client counted negative responses, and never asked whether their nodes were current.

**Fix.** After a negative search, three of those nodes, or all of fewer, pass the read index and repeat the look-up. If they cannot within 10 s, the error is not `ErrNotFound`. A pending result gets the same second try for 2 s. TypeScript repeats `GetProof` after the read index.
The read index at every node would take 90,000 signatures for a list of 300, so only three run it. A new request field would make it one call, but released nodes refuse unknown fields. So behind a load balancer the two calls can reach different nodes.

**Cost.** A negative or pending result takes one read index and up to three further calls at each of three nodes.

**What remains.** If every node lies, a read can omit the transfers of the last minute that the client has not [seen itself](read-after-an-own-result.md). Absence by id has no proof, and an old state has a valid one.

- A shorter `MaxBlockAge` narrows that, but fails honest reads on a clock that is off by as much.
- A proof of freshness would take a quorum's signatures of the client's own nonce, about 20 KB and 200 checks per read, and a new method. Released nodes lack that, and a lying node would claim to be one. Not built.

**Tests.** `TestLaggingNodesDoNotDenyAFinalTransfer`, "a node that lacks a transfer is called again after the read index", and for the remainder `TestKnownIssueLyingNodesHideTheLastMinute`.
