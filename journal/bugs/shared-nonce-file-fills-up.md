# A nonce file of about 43 busy keys reached its size limit

**Found by** an independent tester of payments (a model), by reading [an earlier fix](retry-after-an-export.md).

**Cause.** The ids of 1,024 final payments take 97 KB per key, and a file above 4 MiB stops every payment.

**Fix.** A file at the limit drops those ids. They only exempt payments from the check of other chains, so more retries are blocked after an export, and none is wrongly sent.

**Test.** `TestFinalPaymentsOfManyKeysDoNotFillANonceFile`.
