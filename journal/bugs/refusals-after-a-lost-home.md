# A node refused a transfer that it had forwarded, after a restore or a burst

**Found by** an independent tester of the recorded history (a model), in the fix for [refusals after a restart](refusals-after-a-restart.md).

**Symptom.** An observer takes a transfer behind a nonce gap. Its home is then wiped or restored, or it takes 34,000 other transfers and restarts.
Cut off, it responds `refused` to the resend, and the transfer is later applied. 12 of 12 runs.

**Cause.** Three records could forget a transfer that a leader still held:

- `accepted-state` was trusted in a restored home, and its absence in a wiped one.
- The ring buffer overwrote ids of any age, and a clean stop still marked it complete.
- By reading the code: the pool keeps only the last 16,384 to 32,768 expired ids.

**Fix.** Each detected loss of data marks the ids as incomplete. So do 32,768 ids within two periods of 1,024 blocks, for the next process. A pool that deletes
expired ids younger than 1,024 blocks responds `unknown` instead of a retryable refusal until they are that old.
The replica also skipped `ContinuityLost` if it caught up in the step that found the loss, and now reports it.

**Rejected.** Keeping every pending id needs a file as large as the pool and all that has expired from it, which a client can choose.

**Tests.** `TestNodeThatLostItsHomeRefusesNoTransferAfterItsCatchUp`, `TestTransferWhoseIDWasOverwrittenIsRefusedOnlyAfterItsLifetime`,
`TestTransferWhoseExpiryWasDeletedIsRefusedOnlyAfterItsLifetime`, `TestLossIsReportedAlthoughTheNodeCatchesUpInTheSameStep`. The four cases pass on real processes, one run each.
`TestNodeThatMayLackReportedBlocksRefusesNoValidTransfer` expected a refusal just after a loss, which was this bug; it now expects that of an intact node only.

**Cost.** `unknown` instead of `refused` for 1,024 blocks after such a loss, after the restart of a busy entry node, and after a flood of nonce gaps.

## A validator that was cut off kept the transfer

The same tester had an observer forward a transfer to a validator that a firewall then cut off. The observer lost power, and refused the transfer 1,100 blocks later. It was applied after the heal (3 of 3 runs).
A pool never expired a ready transfer, so the 1,024 blocks were no bound. A transfer that only a peer submitted now expires 512 blocks after its admission, also during a catch-up.
That alone failed 1 of 3 runs: I had assumed that forwards are bound to an era, but the validator forwarded the transfer before it caught up. A forward from over two eras and 512 rounds back is now ignored, unless an earlier release sends it. 6 of 6 runs pass.
Tests: `TestForwardedTransferExpiresDuringACatchUpUnlessAClientSubmittedIt`, `TestForwardOfAValidatorThatIsErasBehindIsIgnored`. Cost: the peer repeats such a transfer, within 4 s.

**What remains.** A hostile peer can keep a transfer for any time, and an honest one can relay it in the middle of its catch-up, or with eras longer than the default (`TestKnownIssueTransferThatAPeerKeptIsRefusedAfterALoss`).

**Failed attempt.** A node that never clears the mark of a loss passes that test. It then never refuses again after one power loss, which fails three tests of the refusals that a node without a quorum owes.

**No fix keeps both promises.** In one execution a node forwards a transfer, a peer keeps it, and the node's home is wiped. In another it never saw the transfer, and its home is wiped too.
Its disk and all messages that it receives are the same in both, for any number of blocks, since a transfer has no expiry and the peer is silent. Cut off, it must refuse the transfer in the second execution, so it does in the first.
Ids that a quorum stores before each forward would survive the wipe, but one behind a nonce gap could never be deleted, so a client could grow that record without bound.
An expiry height in the signed transfer would end this, and invalidate every existing signer. The documented rule is safe in both executions: only a proved `stale_nonce` permits signing again.

## A backup of a cleanly stopped observer

An independent tester of payments (a model) restored one without `discard-signing-state`, or deleted only `accepted`, and got the refusal again.
The state after a clean stop now names that file's inode and change time, and a new file counts as a loss (`TestNodeWithACopiedOrMissingAcceptedFileRefusesNoTransfer`). Cost: the period without refusals also follows a move.
