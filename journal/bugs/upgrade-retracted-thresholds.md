# The upgrade retracted thresholds of earlier epochs

**Found by** an independent test of [the limits of thresholds](thresholds-after-a-change.md). A payment was final at 66% under 0.5.0, before a change of 41%. After the upgrade, the node claimed that no block reaches 60%, although it served the certificate.

**Cause.** The epoch store took a missing heights file for zero heights, and 0.5.0 writes none.

**Fix.** A start derives the heights of each ended epoch without an intact file from the certificates in the block store, verifies those, and writes the file.

**Cost.** Once per such epoch, a start reads its segment indexes downward to the last certificate of 66%, and all of them if it has none. That time was not measured on a large archive.

**Limit.** Blocks above the last certificate that 0.5.0 has stored, or whose certificates are pruned, fall to the threshold of the transition. The node has no evidence of more: the height that 0.5.0 reported for them came from the next set.

**Tests.** `TestBlocksBeforeALightTransitionKeepTheirProofsAndHeights` and `TestMissingHeightsAreRecoveredOnceFromValidCertificates`.
