# A backlog expired in the client

**Found by** runs at full size. After an overload or an outage, validators were up to 41% idle while clients held hundreds of thousands of transfers, and a run could end below its ordinary load.

**Cause.** A payment was signed when it was due, and then waited in the client. Once that wait exceeded the 30 s until its expiry, it was refused or proved expired, signed again and queued last.
The proofs took the capacity that the payments needed. The load generator also started one goroutine per new signature, and those kept its first sends from the client's mutex for up to 63 s.
Separately, a node's window counted each transfer until its proof, so the pools ran empty whenever proofs were late.

**Fix** ([options and figures](../decisions/backlog-drain.md)). Payments wait unsigned, oldest first, in both clients and in the load generator. A provisional result frees a transfer's space in the window.
A proof of expiry checks the signatures of its transfers in one batch. The checker now fails a run that drains below 80% of its capacity.

**Tests.** `TestBacklogBeyondTheExpiryDrainsAtTheCapacityInOrder`, `TestPaymentsWaitUnsignedInAStall`, `TestStuckTransfersBlockNoPayment`, `TestBlocksStayFullWhileProofsAreLate`,
`TestPaymentsWaitUnsignedWithTheirScheduledTime`, `TestCheckerRequiresRecoveryFromABacklog`, and `payment-window.test.ts`.

**Cost.** In an overload, `SendPayment` can end with `ErrNoCapacity` where it returned a refusal. Nothing was sent in either case. After an outage a new payment waits for the older ones.

**What remains.** A transfer that its caller has signed can still outlive its wait: `Submit` then refuses it unsent. Such a caller uses `WaitForCapacity`.
