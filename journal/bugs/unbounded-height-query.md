# One open request blocked a wallet with an external signer

**Found by** an independent tester of the wallet (a model). Two nodes restarted while the third held a request open, and every later payment failed.

**Cause.** `GetFinalHeight` had no timeout until its first response, and all payments shared that query.

**Fix.** It ends after 30 s, like the other shared queries. **Test.** `TestSharedNonceQueryOfAnExternalSignerEnds`. **Cost.** None.
