# One lying node held a client back

**Found by** an independent tester of the clients (a model), with one mock among honest nodes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A payroll of 10,000 timed out. | Each `nonce_conflict` isolated a transfer, so the resends lost their order. | At most 4 are isolated between two final results. The payroll takes under 3 s. | `TestUnprovedRefusalsKeepASendersTransfersInOrder` |
| A stream got 1.25 blocks a second. | It kept any node that responded within 1 s. | Every 2 s it requests a later header from another node, and moves if that is ahead. | `TestStreamLeavesAThrottlingNode` |
| `blocks` and `history` never ended. | A false height or an empty page renewed the timeout. | The height needs a proof, and only entries renew the timeout. | `TestFinalHeightIsTheHighestWithAProof`, `TestOneArchiveCannotOmitHistory` |
| One message took 1.7 GiB. | Only its bytes were limited. | Elements are counted before decoding. Errors, whose details expand likewise, are limited to 64 KiB. | `TestOversizedResponsesAreRefusedBeforeDecoding` |

**Cost.** One header query per stream every 2 s, and one more pass over each response.
