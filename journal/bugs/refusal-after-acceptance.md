# A paid payment went from unknown to refused

**Found by** an independent tester of the wallet (a model). A response was lost, a later payment became final, and the retry at a stopped node said `refused: unreachable`.

**Cause.** The wallet and the nonce file remembered that a payment might be accepted, and lost that with its nonce. They also had no such memory after
a wallet's restart, or for a command with `--nonce`.

**Fix.** The default is reversed: a refusal is passed on only if the record shows that every attempt was refused. Otherwise
`Result.MarkPossiblyAccepted` makes it `unknown`. The nonce file counts each `--nonce` attempt before it is sent.

**Tests.** `TestPossiblyAcceptedPaymentIsNeverRefused`, `TestReportedPaymentsEqualTheReceivedAmount`.

**Cost.** `Wallet.Submit` reports a refused transfer of another wallet as `unknown`, and keeps its nonce.
