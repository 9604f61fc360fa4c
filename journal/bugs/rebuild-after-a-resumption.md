# A rebuild kept its validator stopped after the chain had resumed

**Found by** an independent tester of signing (a model).

**Symptom.** A stopped validator returns while `rebuild-signing-state` waits for it, and the chain resumes. The command runs until its fetch timeout of 5 min, and only then refuses.

**Cause.** It retried every refusal of its last step, also the one that waiting cannot change.

**Fix.** It ends as soon as a quorum signs. The tester's case now takes 4 s.

**Test.** `TestLongRebuildEndsOnceTheChainHasResumed`.
