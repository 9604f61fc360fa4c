# A long idle round made healthy validators unready

**Found by** an independent tester of the core (a model), on real processes.

**Symptom.** With three validators and an `idle_round` of 30 s, 163 of 351 readiness checks failed, and the nodes refused transfers and reads. No fault was needed.

**Cause.** The [fix of the lag behind a sole quorum](lag-behind-a-sole-quorum.md) required a citation or statements from the last 10 s. A citation takes several idle rounds,
and a peer that is one block ahead in an idle round gives no statement that counts.

**Fix.** A citation also counts for eight idle rounds, as in the check of the citation lag. That ends after eight final blocks,
because the tester then showed a ready validator 21 s behind a busy chain.

**Failed attempt.** A limit of 16 uncited own units, in place of the blocks, left that validator ready.

**Tests.** `internal/replica/voter_freshness_test.go`.

**Cost.** With an `idle_round` above 1.25 s, a lagging validator that finalizes few blocks notices its lag that much later. The default is unaffected.

## After a restart or a burst

Another independent tester of the core (a model) found the symptom again, for 20 s, after a restart or five payments. The eight blocks were counted from the last cited unit.
That is height 0 after a restart, and can precede a burst, since citations are checked once a second.

They now count from the last height at which the state was known to be under 10 s old, if that is higher (`TestBlocksBeforeTheExpiryDoNotEndTheIdleAllowance`).
With a long `idle_round`, a validator that lags behind a busy chain therefore stays ready for up to eight blocks more.
Both cases now pass on real processes, and the validator behind a busy chain was ready up to a lag of 10.0 s.
