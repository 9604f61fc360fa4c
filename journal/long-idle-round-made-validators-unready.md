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
