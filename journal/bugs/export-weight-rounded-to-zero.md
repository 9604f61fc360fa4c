# After a stall on an uncertified removal, every export had weight 0

- **Found by** an independent test of exports, on real processes.
- **Symptom.** Two of four validators of weight 1 exported the block that removed a third one. `genesis build` refused them as "weight 0 of 3".
- **Cause.** An export stated one weight: the lower of its shares before and after the change, rounded down.
- **Fix.** It states both weights, and the build needs a third of each set, unless an export has the certificate.
- **Tests.** `TestExportOfAnUncertifiedRemovalStatesBothWeights`, `TestExportOfAnUncertifiedChangeNeedsAThirdOfBothSets`.
- **Cost.** Two more fields in exports and registrations. Those of earlier releases still open.
