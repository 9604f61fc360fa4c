# The fourth version's upgrade steps were incomplete

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** In a rolling upgrade from the first version, which the steps seemed to allow, the first upgraded validator did not vote. The third version opened upgraded homes that it was said to refuse.

**Cause.** The steps did not refer to those of the earlier versions, and omitted the index rebuilds and four changed results.

**Fix.** The changelog has them. No code changed, so there is no test; the tester's upgrade with all nodes stopped works.
