# The archive of an exported chain proved no past balance, and lacked the last block

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** Alone, the archive failed `account --at`, `statement --until` and `history --until` for good. A payment of the last exported block had no result anywhere.
- **Cause.** The search for a time began with the latest height, which a node without validators refuses. And a stalled chain never certifies its last blocks, so no archive gets them.
- **Fix.** If no node gives the latest height, the search starts from a node's own height, once a proof shows that this block is later than the time.
  The seal has the outcomes of the last 256 stored blocks and of all later exported ones, so `resolve --seal` settles their payments.
- **Tests.** `TestArchiveOfAnExportedChainAloneProvesPastBalances`, `TestPaymentsOfAnExportedChainAreResolvedWithItsLastSeal`, `TestExportIncludesABlockThatAnotherNodeCanHaveReported`.
  The independent case asks the archive for the last payment. Its port asks the seal, and builds from enough exports.
- **Limit.** The archive's histories and deposit streams end before those blocks. It serves only what a quorum has signed, and nobody may have signed them as final.
