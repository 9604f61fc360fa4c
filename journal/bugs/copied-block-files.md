# A copy of an archive's files overwrote or hid final blocks

**Found by** an independent tester of the operator's tools (a model).

| symptom | cause | fix | tests |
| --- | --- | --- | --- |
| The documented copy deleted 245 later blocks, with a final payment. | Two nodes give their active segments one name, and the archive's was shorter. | The manual and the status name `data/blocks/import`. A start names each file there by the heights that it holds intact, and replaces no intact block. | `TestImportOfAShorterActiveSegmentKeepsLaterBlocks`, `TestImportKeepsTheIntactBlocksOfTwoFilesWithOneName` |
| After an interrupted copy, a final payment was `not found` until the next start. | The store forgot the segments that the truncated file's name covered. | Covered segments stay listed ([disk cap](../decisions/disk-cap.md)). | `TestTruncatedCopyHidesNoIntactBlock` |

A copy directly into `data/blocks` can still overwrite files.
