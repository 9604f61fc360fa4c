# A resumption of 11 rounds after a missed summit

**Found by** a campaign of 100,000 simulated attacks on an unreleased branch, in which two seeds took 11 rounds. Those seeds have other scenarios here; the test below shows the mechanism in this code.

**Cause.** Some honest validators detect the summit of an era's last block, with the attackers in it. The attackers, with 32% of the weight, then equivocate.
The other honest validators record the evidence first, which removes the attackers from every level. The checkpoint needs all of them, so the bare quorum must build a new summit of several levels.

**Fix.** After a round without a certificate, or two timeouts, a node searches the downsets of units that name a higher finalized block and lack some of its evidence.
It searches each unit at most once, and at most two in one detection.

**Safety.** We rechecked the summit lemma. It needs only that the summit's units exist and are valid, not that the observer lacks evidence: a unit's downset is a DAG that an honest node could have held.
The node verifies the summit itself, and stops once known equivocators reach 33%. No rule of validity and no format changes.

**Tests.** `TestSummitIsDetectedAfterEvidenceAgainstItsSenders` fails without the fix. `TestDetectorMatchesNaiveDefinition` compares the search with the paper's definition.

**Cost.** A search takes time quadratic in the validator count for each level. We did not measure it at 300 validators.

**Rejected.** Adopting a finalized block that over a third names: the threshold would then bound all Byzantine weight, not only equivocating weight.
