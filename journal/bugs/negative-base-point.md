# Two valid transfers of the key -B stopped the chain

- **Found by** an independent review of the code (a model), and shown on a devnet of four honest validators.
- **Symptom.** Anyone can sign for -B, the negated base point. The vector verifiers rejected a batch with two of its signatures, but accepted each alone.
  Validators that had checked the transfers one by one executed the block as valid, and the others as void. No commit hash got a quorum, no status named that, and a restart did not help.
- **Cause.** The key table listed the base point's term under the encoding of -B, so a signer with that key shared its scalars.
  More generally, a batch equation alone could void a block or penalize a peer. And a validator repeated the commit hash of its previous unit even after it had computed another, which no tally counted either.
- **Fix.**
  - The base point's term has no entry among the keys.
  - `VerifyAll` rejects only a signature that the library's single check rejects. It finds that signature by bisection, and checks all signatures singly if the bisection ends at a valid one.
  - A unit names the current commit hash of its finalized block, and a tally counts a validator once per hash.
  - [Blocks that earlier builds may have voided](../decisions/ambiguous-verdicts.md) follow their certified commit, or are executed again.
  - In a stall, the status and the log give the differing commit hashes with their weights.
- **Cost.** A valid batch costs the same. On one core with IFMA, a batch with one wrong signature takes 0.5 ms instead of 0.13 at 16 signatures, 2.1 instead of 0.8 at 256, and 19 instead of 9 to 12 at 4,096 (`BenchmarkRejection`, on a busy machine).
- **Tests.** `TestStructuredBatchesMatchTheReference`, `TestOnlyASingleCheckRejects`, `TestChainThatAVerdictHasSplitResumesAfterARestart`, `TestBlockThatAQuorumExecutedAsVoidReplays`,
  `TestVoidResultThatMayBeCertifiedSurvivesARestart`, `TestValidatorTakesACertifiedVoidResultWithinItsEra`
  and `TestCertifiedCommitDecidesOnlyABlockWithTheNegativeBasePoint`. The differential tests call the batch equations directly, because the confirmation would hide a wrong rejection.
