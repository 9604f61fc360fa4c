# Observers got wrong signatures checked without a penalty

**Found by** an independent tester of peer connections (a model), on real processes.

**Symptom.** 15 observers on one host sent forged copies of a nonce that queued transfers waited for. A validator with one processor refused 13 to 24% of other payments as `overloaded`.

**Cause.** `recordSignedRefusals` verified each copy and discarded the failure. Each observer slot also had a client address's whole share of the signature budget.

**Fix.** The failure now rejects the batch. Valid copies cost the same, so a batch that repeats a nonce is invalid, and a recorded refusal is not verified again. The peers of one host have one share.

**Test.** `TestObserverGetsNoFreeSignatureChecksForAMissingNonce`, `TestObserversOfOneHostHaveOneShareOfTheBudget`.

**Cost.** Observers behind one address get less of a busy validator.
