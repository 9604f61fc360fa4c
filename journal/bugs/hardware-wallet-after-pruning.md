# A hardware signer's payments were `unknown` for good after pruning

**Found by** an independent tester of payments (a model), as a regression of [the markers](equal-payments-without-a-proof.md).

**Symptom.** The wallet had not seen the result of one transfer, and the nodes pruned its block. Every later payment was applied, waited for its timeout and was `unknown`.

**Cause.** A payment waits for the results of all nonces since the marker, and `nonce_pruned` was no result.

**Fix.** `nonce_pruned` ends the run, so the next payment has a new marker. The payments that waited are `unknown` with `nonce_conflict`, and a retry asks again, in case an archive responds.
So that the first payment is not lost to this, a wallet that was idle for 5 s looks the transfer up before it signs. If the nonce is consumed and no node has the transfer, the marker comes first.

**Tests.** `client/pruned_marker_test.go`. Both variants of the tester's script pass on real processes.

**Cost.** A look-up before a payment, at most every 5 s and only while a lower nonce has no result. If nodes do not respond, that takes up to 8 s.

**Rejected.** Resending instead of the look-up could send a transfer that the caller has not stored yet. A marker after every idle period would wait for such a transfer.
