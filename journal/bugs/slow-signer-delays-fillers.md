# A slow external signer delays the payments behind a nonce gap

**Found by** an independent tester of the wallet (a model), on real processes. **It is still open.** No fix was tried, and it has no test.

| trigger | symptom | cause |
| --- | --- | --- |
| Four signatures fail, and the next payment's timeout is below 0.5 s plus four signer calls. | Every retry times out, in 12 of 12 wallets. | `startSigningFillers` delivers a batch only at its end, and only to the call that started it. |
| Equal payments were refused, and the signer then blocks before it fails. | `Submit` with a timeout of 3 s had not returned after 45 s. | `submitPreceding` signs those fillers on the calling goroutine. |
| The signature of one filler blocks for 20 s. | The payment waits as long, although other signatures succeed. | The filler's nonce stays claimed. |

No payment was doubled or misreported. A fix could keep each signed filler in the allocator, and sign all of them on another goroutine.
