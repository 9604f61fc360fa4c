# Nothing listed the transfers of an export's last blocks

**Found by** an independent test of the operator's tools.

**Symptom.** After a loss of the quorum, the kept archive ended below the export, so its histories did not add up to the exported balances. An earlier fix put the outcomes of those blocks in the seal, but only by id: a recipient could not find a payment that it did not know of.

**Cause.** The [last exported blocks](../decisions/end-of-an-exported-chain.md) may have no quorum's proof, and the surviving third cannot sign one. Only the commit hash in the successor's genesis covers them.

**Fix.** An export writes those blocks' transfers to `SEAL.transfers`, and the ids in the seal prove them. `history --seal` and `blocks --seal` list them without a node, and refuse a range that the seal does not cover.
The seal itself is unchanged, so earlier clients still read it. A home that an earlier release has exported writes the new file if it is exported again.

**Tests.** `TestPaymentsOfAnExportedChainAreResolvedWithItsLastSeal`, `TestExportIncludesABlockThatAnotherNodeCanHaveReported` and `TestSealTransfersAreRejectedAfterEveryChangeAndTruncation`.

**Cost, and open.** 193 bytes per transfer of the last 256 blocks. The histories and deposit streams of the Go and TypeScript libraries still end at the last proved block (`TestKnownIssueHistoryLacksTheLastExportedBlocks`), so a service must read the rest with these commands.
