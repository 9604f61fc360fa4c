# A short deadline made the client return an old state

- **Found by** a review (by a model) of [an earlier fix](stall-exhausted-the-balance-deadline.md).
- **Symptom.** Beside a stale archive and a current node that took 9 s to respond, `account --genesis --timeout 10s` printed the old balance as proved.
- **Cause.** That fix shortened the wait for a current node to fit the deadline. Every query that compares nodes also took the caller's deadline for the end of its own wait, so unproved balances and history pages had the same bug with a shorter deadline.
- **Fix.** The wait is 10 s again, and a query fails if the caller's context or `Close` ends a wait.
- **Cost.** Beside an unresponsive node, a deadline under 2 s can fail these queries. If the other nodes are stale, an unproved balance needs up to 6 s, and a proved one 12 s plus its proof. The commands' defaults suffice.
- **Test.** `TestShortDeadlineDoesNotSelectAStaleReport`. `TestUnresponsiveNodeDoesNotExhaustTheAccountDeadline` had required the shortened wait, and now has the command's default timeout.
