# A validator that rejoined went back to the start of the era

**Found by** an independent tester of storage (a model). For 2 to 36 ms after a reconnection, `final_height` was 100 to 180 blocks lower and final transfers were `pending`.

**Cause.** In `catching_up` the node served certificates that its log did not record. In `voting` it served only the log's heights.

**Fix and tests.** Both states use [one record of heights](retracted-final-heights.md). `TestCertificateOfCatchUpIsNotServedBeforeItIsReported` shows the bug.
