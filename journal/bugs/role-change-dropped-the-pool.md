# A change of a node's role dropped the transfers that it had accepted

**Found by** the first complete run of `historycheck -scenario validator-changes` (seed 9102), as `P11-accepted-not-final`.

**Cause.** A node whose key joins or leaves the set [opens its stores again](../decisions/epochs.md) in the same process, and began with an empty pool.
An observer accepted a transfer 10 ms before it became a validator, and no block ever had it. A client that resends loses only time, but the node had kept running, so it owed the transfer.
The automatic rebuild of a damaged ledger takes the same path.

**Fix.** `node.Run` passes the pool's transfers from one opening to the next, which admits them as soon as it takes any. The usual admission drops those that were ordered or have expired meanwhile.

**What remains.** Open calls end with `unavailable` at that moment, and the port refuses connections for about 50 ms. The checker allows that code only around a logged change of the role (`TestKnownIssueRoleChangeInterruptsTheAPI`).

A prototype kept a duplicate of the listening socket between the openings. In three alternating pairs of runs it turned 17 to 30 ms of refusals into a wait of 23 to 38 ms. In both builds the node was then `catching_up`
for 420 to 480 ms, while its new key connected, so a submission failed either way. With a large ledger the wait would take seconds, whereas a refusal sends the client to its next node at once. It was dropped.
Keeping open calls needs a change of the role without closing the stores and the peer connections, which is not built.

**Test.** `TestAcceptedTransferOutlivesAChangeOfTheRole` drops the observer's forwards, so only its next opening can get the transfer ordered.
