# `export` succeeded below imported blocks

**Found by** an independent tester of storage (a model), as a lead.

**Symptom.** After an import of block files without `certificate`, `export` only warned, and wrote balances that lacked a final transfer.

**Cause.** Segments have a certificate for about every 32nd block. The blocks after the last one stay unproven, and [the check](export-below-an-imported-certificate.md) counted only certificates.

**Fix.** `export` refuses while a file in `import` has an intact block above the last executed one. `*.unproven` files do not count, since a torn write can leave a frame from a payload there, and the log records the node's own final blocks.

**Test.** `TestExportRefusesAHomeBelowImportedBlocksWithoutACertificate`.

**Cost.** A source can hold blocks above its `certificate`. The operator then exports from that source, or removes `import`; the proven blocks stay.
