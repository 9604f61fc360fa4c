# Payments hung on a healthy network

**Found by** independent testers of the clients and the API (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A payment waited behind an unknown one. | That one was resent once, for 30 s. | It is resent for as long as a later payment waits. | `TestWalletResendsALowerNonceWhileAPaymentWaits` |
| A wallet was stuck for good. | A transfer with an invalid signature kept its nonce after `unknown`. | `Wallet.Submit` checks the signature first. | `TestInvalidTransferReservesNoNonce` |
| One hung node of two failed `transfer`. | The nonce query waited for its timeout with half of the responses. | It waits 2 s. | `TestNonceQueryDoesNotWaitForAHungNode` |
| Concurrent calls timed out in series. | Each ran its own nonce query, outside its timeout. | They share one, within `Timeout`. | `TestTimeoutOfSendCoversTheNonceQuery` |
| Unsorted nonces timed out. | High nonces filled the window. | `SubmitMany` sorts, and lower nonces pass the window. | `TestLowerNoncesPassAWindowThatHigherOnesFill` |
| A restarted node got no try for 62 s. | Refusing nodes were avoided for less time. | Every node gets a try before one gets a second. | `TestSubmissionTriesEveryNodeBeforeItRepeatsOne` |
| `--nonce 1` waited for a lost nonce 0. | It did not read the nonce file. | It resends the lower nonces. | `TestRefusedEqualCommandsNeverShareAnID` |

**Cost.** One signature check per `Wallet.Submit`.

`TestOneSenderUsesOneNodeAndSharesCertificates` failed now and then on two busy cores, also before these changes. The first transfers of a `SubmitMany`
became final before the next had started, so the sender got a new route. `SubmitMany` now starts 4,096 at a time under one lock.
