# Two refused payments became one

**Found by** an independent tester of the clients (a model). Two equal payments were refused in a stall and retried as documented. Both were `applied`, and one was made.

**Cause.** The wallet and the nonce file gave the nonce of a refused transfer to the next payment, while the first caller still held that transfer.

**Fix.** Both remember the recipient and amount of each transfer that lost its nonce. An equal payment skips that nonce. Since the first payment
may never be retried, the later one fills the gap with a transfer of 1 to the sender. A retry of the first is then `applied` or `stale_nonce`, as with different amounts.

A tester of the API (a model) reached the same result without a refusal: a higher and then a lower nonce report made a wallet forget two unknown payments.
Those are remembered too (`TestFallingNonceReportRepeatsNoID`).

**Failed attempt.** The first fillers had the amount 0 and no limit. A tester of the API (a model) showed that pools take only 16 of those at a time, so 6,000 refusals
delayed the next payment by 58 s. With the amount 1 and a limit it takes 0.3 s (`TestSkippedNoncesAreBoundedAndFilledWithCoveredTransfers`).

**Rejected.** Resending the refused transfer pays twice for a caller that gave it up. Refusing to sign blocks a job that always pays one amount.

**Tests.** `TestRefusedEqualPaymentsNeverShareAnID`, `TestRefusedEqualCommandsNeverShareAnID`.

**Cost.** One transfer of 1 in the history per skipped nonce. The nonce file has new optional fields.
