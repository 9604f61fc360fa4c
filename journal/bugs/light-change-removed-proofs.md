# A light change removed or hid the proofs of earlier blocks

**Found by** an independent test of [the limits of thresholds](thresholds-after-a-change.md). After a change of 41%, up to 32 blocks that had been proved at 66% had no such proof at any node. For earlier blocks, validators served a summit proof that clients rejected.

**Causes.** The block store wrote one certificate per 32 blocks, and the log dropped the last heavy one for a certificate of the new set. `FindSummitChain` also compared only the threshold in the new set.

**Fix.** The block store writes the last certificate of each threshold when it gets one of a later epoch, and at a checkpoint if it is 1,024 blocks old, since a search covers only 8,192 blocks. Above 33%, the nearest certificate takes precedence over a summit proof of a later epoch.
Writing them with the epoch's checkpoint failed: a validator saves that some rounds later, when the new set's certificates have replaced them.

**Cost and limit.** Up to one more certificate per threshold and change. It is durable with the next sync of the block store, so a power loss in the second after the change can lose it at that node.

**Tests.** `TestBlocksBeforeALightTransitionKeepTheirProofsAndHeights` and `TestLastCertificateOfAThresholdIsStoredBeforeItIsDistant`.
