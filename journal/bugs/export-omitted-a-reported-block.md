# The highest export omitted final transfers, and its seal called them expired

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** Two of four validators were lost under load. Every survivor exported one block below a height that a lost one had reported, in 4 of 26 random losses.
- **Cause.** `export` stopped at the home's own final height, and `genesis build` took any export as the end of the chain.
- **Fix.** An export includes the blocks that its validator can have helped to finalize, and the build needs a third of the old weight, or a certified halt ([design](../decisions/end-of-an-exported-chain.md)).
  This also covers early proofs that only a client holds. No rule of validity, finality or signing changed.
- **Tests.** `TestNoAcceptedExportOmitsAProvedBlock`, `TestSurvivorsOfALostQuorumHaveAnAcceptedExport`, `TestExportIncludesABlockThatAnotherNodeCanHaveReported`, `TestExportNeedsAThirdOfTheWeightOnItsBranch`.
  Two process tests had built a genesis from one export of four, and now pass two.
- **Cost.** Exports, seals and registrations have new fields; the earlier forms still open, but an earlier export shows no weight, so its home is exported again. An export copies 36 bytes per account while it runs.
