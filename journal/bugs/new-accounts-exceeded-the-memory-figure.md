# A burst of new accounts exceeded the memory figure

**Found by** an independent test of the limits. Four validators, two to a core, ordered 15,000 transfers a second that each created an account. After 100 s the p99 rose from 0.8 s to 5 and 10 s, and anonymous memory peaked at 281 and 253 MiB.

**Cause.** The preimage of the state root lists every account that changed in up to 1.5 snapshot intervals, in 20 bytes, and every created one in 36 more. All of it was in the heap.
The interval counts blocks, so nothing bounded that size, and near the memory limit the collector hardly stopped. Uniform traffic on a large ledger had the same effect.

**Fix.** Nearly all those entries are in the 128 runs of the last level, of which a block rewrites one. A run of 128 KiB or more ([later 32 KiB](memory-of-an-overload.md)) now goes to a mapped file without a name, and is copied back with a checksum for a block, a proof or a flush.
The file is never synced, since a start reads the levels from the ledger's state. It ends when the collector finds the run unreachable. If it cannot be written, the run stays in the heap.

Keeping only the index of a created account, and reading its address from the table, would have saved 32 of 56 bytes but set no bound. The files that a flush writes could not serve either, because half of the runs change between two flushes.

**Result.** The same case peaked at 210 MiB with a p99 of 0.95 s, in one run.

**Cost.** Once runs are that large, a block writes and reads 1/128 of the level, and a proof of a recently changed account reads up to four runs. The files count toward the disk cap.
Damage in one of them is treated as damage of the ledger. A start still holds one whole level in memory while it checks it.

**Tests.** `TestCreatedAccountsStayWithinTheMemoryFigure` replaces the expected failure, and stores every run. `TestBurstOfCreatedAccountsLeavesTheHeapWithTheDefaultLimits` has the real rate and limit, and leaves 3 of 56 bytes per account in the heap. `TestStoredRunsChangeNoCommitAndNoProof` compares two ledgers across restarts and a full disk, and the ledger's model tests now store every run.

## On a fifth of a core

With half a core per validator, the p99 of each 20 s stayed at 0.6 to 1.5 s. Beside three busy processes per core it rose to 11.5 and 8.7 s in two runs, after 80 s, at 211 MiB. Existing recipients kept 0.5 s there.
The cores are then saturated, and the profile has no single cause. A new account also costs a check of its key, a search of the index and an entry in the state root.
The flushes grow from 9 to 14% of the time, since each writes the recent changes again (`TestKnownIssueWritesPerNewAccountGrowThroughASnapshotInterval`).
Rarer flushes would need larger overlays, and so the memory that this fix freed. Writing only changed runs would save under half, because a flush follows about 60 blocks and each block rewrites one of 128. Neither was built.
