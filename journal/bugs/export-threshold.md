# `export` wrote old balances on a node with a high threshold

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A node with `threshold_percent = 60` had reported payments as final at 41% and then lost its blocks. `export` exited with 0 and omitted them.

**Cause.** The guard compared the executed height with the logged height at the node's own threshold, but clients choose theirs.

**Fix.** It uses the logged height at any threshold.

**Test.** `TestExportRefusesTheLossOfBlocksBelowTheNodeThreshold`.
