# Two tests of settlements depended on the order of goroutines

**Found by** a full run of the checks on a busy machine, and by repeating the tests.

| test | symptom | cause | fix |
| --- | --- | --- | --- |
| `TestRebuildOfASealDelaysNoOtherTransfer` | It hung. | Its gate blocked `Open`, which the block store calls under its read lock. If the rebuild got there first, the next block could not be appended. | The gate blocks reads, which hold no lock. The test now waits until the rebuild is blocked, so every run has the harder order. |
| `TestSealsCountTowardTheDiskCapAndArePrunedWithTheirBlocks` | 4 or 8 KiB of usage remained in 1 of 200 runs. | The transfer index writes a segment if its worker has seen a block before the deletion. | The test subtracts that index's usage, and still requires 0 for seals and outcomes. |

Both tests were wrong, and the product is unchanged.
