# The fuzzer reported that a changed commit verifies

**Found by** CI, on a commit that had passed the same checks twice.

**Symptom.** `FuzzDecodeCommitChain` failed after 4 s: a commit with another block id verified.

**Cause.** The test was wrong, not the verifier. Go keeps a fuzz target's corpus in its cache across commits. The fixture's block ids had changed when its blocks gained payloads, but its validator keys had not. The cached corpus held mutations of the earlier seed, and the fuzzer reversed one. That certificate was valid: the same validators had signed both chains. The earlier seed, added as an input, reproduced the failure with the same block id.

**Fix.** The fuzz seeds' validator keys derive from the commit that they sign, so they sign one chain only. The assertion is unchanged. `.ci/run` also gives each target an empty corpus directory, since other targets have signed seeds too.

**Test.** `TestFuzzSeedOfOtherBlocksDoesNotVerify`.

**Cost.** A run of `.ci/run` no longer builds on the inputs of earlier runs.

**Wrong guesses.** A forged hash link; a fixture that depends on the time or on random signatures.
