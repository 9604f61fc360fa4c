# One validator held a restarted validator's fetch at one unit per response

**Found by** an independent tester of the peer protocol (a model), on real processes.

**Symptom.** A faulty validator withheld its votes, and responded to each unit request of a restarted validator with one unit after 2.5 s. The chain stood still for minutes.

**Cause.** Progress reset a request's attempt count, and even attempts preferred a claimed holder. The faulty peer made itself the only holder with a bundle whose citations were wrong,
so the attempt that ignores claims never came. Its response times were the only samples, and raised the timeout to 4 s.

**Fix.**

- The alternation no longer depends on progress. While attempts that ignore claims make progress, no holder is preferred.
- All attempts that a minority's claims attracted share one sample of the timeout. Forty colluders would otherwise fill the 15 samples.
- Two more paths had the same mistake, by reading. A holder's response postponed the poll of the other peers, and its progress renewed the slot limit, which the sender of a bundle chooses. Neither does now.

**Tests.** `TestSingleUnitResponsesDoNotStallARestartedValidator` (268 s of virtual time without the fix, under 10 s with it) and `TestSlowHoldersNeitherKeepTheRequestNorRaiseTheTimeout`.
The behavior `single_unit_responses` is in the `attacks` suite.

**Cost.** A fetch of several pages that only a holder can prove takes one more exchange per page. Nodes also requested more pages from the builder of a layered bomb ([since fixed](layered-bomb-pages.md)).
In 80 `deep-forks` runs with 100 validators from seed 5300000, tip collections rose from 261 to 443. The longest finality gap went from 766 to 733 ms.

**Rejected.** Counting a short page as a failure: honest pages end at a fork too, and a faulty peer can call its page complete.
