# Commands and errors that broke their documentation

**Found by** independent testers of the clients, the API, the operator's tools and field use (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `history` timed out at a round trip of 100 ms. | One proof query after another. | 32 at once. | `TestHistoryRequestsItsProofsConcurrently` |
| A slow pipe ended `blocks` with "not final". | The timer ran during the write. | It runs only while waiting for a block. | `TestBlockedOutputDoesNotCountTowardTheTimeout` |
| A slow link never finished a full block. | The page's timeout covered the download. | Each 64 KiB renews it. | `TestSlowDownloadExtendsThePageTimeout` |
| `faucet` did not fail over. | A refusal counted as a response. | It calls the next faucet. | `TestFaucetSkipsAReplayAndARefusal` |
| A malformed proof file did not wrap `ErrInvalid`. | The decoder's error was returned unchanged. | It is wrapped. | `TestProofAndEvidenceHaveTheRequestedForm` |
| `Close` gave `no_quorum`. | The last refusal took precedence. | It gives `canceled`. | `TestCloseCancelsARefusedSubmission` |
| `transfer` paid and exited with 1 on a full disk. | The write error replaced the result. | The result goes to standard error and sets the exit status. | `TestFailedOutputDoesNotHideAPayment` |
| `--threshold 050` meant 40. | The flag was parsed as octal. | It is decimal. | `TestThresholdIsDecimal` |

**Cost.** One status query before each request for funds.
