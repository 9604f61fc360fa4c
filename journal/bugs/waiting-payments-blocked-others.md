# Unfunded payments blocked the other wallets of a Go client

**Found by** an independent test of the clients, before any release had the [wait for capacity](../decisions/backlog-drain.md).

**Symptom.** On an idle network, after 600 payments of unfunded senders, funded ones took 16 s instead of 0.1 s. After 600 at an unreachable threshold they took 80 s.

**Cause.** The client took any 256 transfers without a result for a stall, and then let one caller a second sign. The oldest callers were unfunded too, so no result ended the pause.

**Fix.** A transfer does not count toward a stall once a node has given a reason that is specific to it, such as `insufficient_funds`.
One above the default threshold counts only while the certified block time stands still.
The TypeScript client already excluded such refusals, and has one threshold per client.

| rejected rule for a high threshold | of 20,000 payments at threshold 40, expired unsent in a stall of 45 s |
| --- | --- |
| It never counts. | 1,700 to 2,000 in three runs |
| It counts after `no_quorum` or a failed connection. | 0 to 913 in four runs |

**Tests.** `TestPaymentsThatWaitForTheirOwnCauseBlockNoOther`, `TestPaymentsAboveTheDefaultThresholdWaitUnsignedInAStall`.

**Cost.** While such transfers bring no proofs, the client queries the block time twice a second. A node's false reason can make the client sign in a stall, and those transfers may expire.

The transfers from the first 2 s of a stall still expired, which is [a bug of its own](payment-expired-at-the-start-of-a-stall.md).
