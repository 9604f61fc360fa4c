# Two false reasons

**Found by** independent tests of the core and of the ledger.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After governance raised the fee, pending transfers of a rich sender ended with the retryable `insufficient_funds`. | The pool removed them with the cause of a lack of funds. | They end as `unknown` with `fee_too_low`. They are not `refused`, since the node has forwarded them. | `TestRaisedFeeEndsAPendingTransferWithFeeTooLow` |
| A node that finalized blocks responded `halted` to a request for an oversized account proof, and clients avoided it. | Every unknown error of the ledger became `halted`. | Only a closed ledger does. Any other error is `internal`, with its message. | `TestOnlyAClosedLedgerIsCalledHalted` |
