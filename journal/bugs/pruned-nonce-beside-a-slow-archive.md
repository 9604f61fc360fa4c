# A resend ended as `nonce_pruned` while the archive was still responding

- **Found by** a model that checked the tests, as the cause of a rare failure of `TestPrunedNonceIsUnknownUnlessAnArchiveDecides`. It was not run on real processes.
- **Cause.** The client counted responses, not nodes, so a hedge to a node that had already responded ended the search.
- **Fix.** As many distinct nodes must have failed.
- **Cost.** With a silent node among up to 8, that result comes at the timeout.
- **Test.** `TestSlowArchiveDecidesAPrunedNonce`.
