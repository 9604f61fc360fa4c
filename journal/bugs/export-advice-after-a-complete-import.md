# `export` advised repeating a complete import

- **Found by** an independent tester of storage (a model), on real processes.
- **Symptom.** After an import of all block files and the `certificate` of a validator, `export` refused in 6 of 8 cases. Its first advice was to copy those files, which changed nothing.
- **Cause.** A validator usually stops with a block above its latest certificate. It may have reported that block with a summit proof, which is not stored. So the [refusal](export-below-imported-blocks.md) is right: the importer can neither prove nor omit the block.
- **Fix.** The error first advises an export from the source, and states when another copy helps. The manual also covers a source of which only `data/blocks` remains. There is no cost.
- **Rerun.** Of 8 complete imports after SIGTERM or SIGKILL, 7 were refused. In each, the source exported the last block, the importer gave the same file with the source's `data/blocks`, and removing `import` omitted one block.
- **Test.** `TestExportAdviceWorksAfterACompleteImportOfUncertifiedBlocks` follows each advice. Only its check of the text fails without the fix.
