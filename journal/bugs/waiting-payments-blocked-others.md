# Unfunded payments blocked the other wallets of a Go client

**Found by** an independent test of the clients, before any release had the [wait for capacity](../decisions/backlog-drain.md).

**Symptom.** On an idle network, after 600 payments of unfunded senders, funded ones took 16 s instead of 0.1 s. After 600 at an unreachable threshold they took 80 s.

**Cause.** The client took any 256 transfers without a result for a stall, and then let one caller a second sign. The oldest callers were unfunded too, so no result ended the pause.

**Fix.** A transfer does not count toward a stall if its threshold is above the default, or once a node has given a reason that is specific to it, such as `insufficient_funds`.
The TypeScript client already excluded such refusals, and has one threshold per client.

**Test.** `TestPaymentsThatWaitForTheirOwnCauseBlockNoOther`.

**Cost.** In a real stall, payments above the default threshold are signed for as long as the block time is recent, as in ec101492, and may expire. A node's false reason can have the same effect.
