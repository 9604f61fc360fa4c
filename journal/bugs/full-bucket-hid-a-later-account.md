# A full address bucket made a later account's statements unprovable

**Found by** an independent test of the ledger.

**Symptom.** After one user had created 33,000 accounts in one bucket, a later account of that bucket had no past balance, statement or history from a time shortly after its creation.

**Cause.** The nearest earlier state had to prove the address absent, which lists the whole bucket and exceeded 1 MiB. The archive then failed instead of using another state.

**Fix.** It skips such states: downward to its oldest one, and upward to the first that has the account. The account has no entry in the skipped heights.

**Test.** `TestLaterAccountOfAFullBucketHasEnclosingStatesAtEachHeight`.

**Open.** An address of that bucket that has no account yet has no proof of that (`TestKnownIssueFullBucketPreventsAProofOfAbsence`), nor a statement if the bucket was full before rules version 2.
A bucket is a hash chain, so no shorter proof exists under today's snapshot root, and a higher limit only raises the attack's price in proportion. A fix needs a sorted address set under new rules, which [costs an external sort](../decisions/account-proofs.md#absence) at each restore. It is not built.
