# An import made adopted blocks permanent

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** In a home that the third version had upgraded, an import filled the gap after adopted blocks. The node served them for good, directly below their real successor.

**Cause.** Only a fetched block was compared with its stored predecessor.

**Fix.** A merge makes the same comparison, withholds the uncertified blocks before a mismatch, and starts again. If the ledger ends at such a block, the error names its rebuild. No rule of validity, finality or signing changed.

**Tests.** `TestImportReplacesAdoptedBlocksAndInvalidatesTheirIndex`, `TestImportAboveAnExecutedAdoptedBlockNamesTheRepair`.

**Cost.** One read per gap that a merge fills. A running node that finds a mismatch stops once.
