# A wallet failed every payment after an outage

**Found by** an independent tester of the request record (a model). In an outage of 6 s, one payment held nonce n while 256 equal payments above it were refused. Then it was refused too, and every later `Send` failed on the healthy network.

**Cause.** At the limit of skipped nonces, a wallet signs no payment until the highest one is filled. Nonce n was free but not skipped, so only a new payment could take it.
Reading the code showed a second case: nonces that were skipped after a falsely high nonce report counted too, and can never be filled.

**Fix.** The limit counts only the skipped nonces below the first one that no transfer had. At the limit, every lower nonce gets a filler while it is not reserved.

**Tests.** `TestRefusedNonceBelowTheSkippedNoncesIsFilled`, `TestNoncesSkippedAfterAFalseReportBlockNoPayment`.

**Cost.** One more filler per such nonce. The retry of its refused payment gets `stale_nonce`, as when a new payment takes the nonce.
