# An index build used up the descriptors, and a removed file stopped a node

**Found by** an independent tester of storage (a model).

**Symptom.** An archive that indexed 1.3 million blocks exited with `too many open files`, and again at each start. A validator whose active segment was removed exited when it sealed it.

**Cause.** Each index file stayed open, and merges waited for the end of the build. The rename of a missing segment was fatal.

**Fix.** An index file is open only during a read, and merges come first. A missing active segment is written again from its open handle, and is counted as damage.
Every node logs the gaps between its block files at a start; it cannot tell a lost file from a snapshot restore there.

**Tests.** `TestOpenFilesDoNotGrowWithTheSegments`, `TestActiveFileThatIsRemovedFromARunningStoreIsWrittenAgain`.

**Cost.** A look-up opens and closes each index file that it searches.
