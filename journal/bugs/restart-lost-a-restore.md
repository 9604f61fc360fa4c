# A restart lost the progress of a snapshot restore

**Found by** a full-size catch-up storm with 10 million accounts, in which a validator that ran for 10 to 30 s at a time started in the same era six times.

**Cause.** Most of each run went to [the start](slow-start-after-a-power-loss.md). A restore also kept short differences only in memory, and its files did not name their snapshot.
Every record chunk changes in each interval, so all were lost once the peers had replaced the snapshot.

**Fix.** `data/ledger/restore-progress` holds the manifest that the files belong to, and the short differences. A restore of a snapshot up to three intervals later adopts both, and
[rolls forward](../decisions/catch-up.md#a-snapshot-that-outlasts-its-retention) as a running one does. The file is not trusted: each chunk must match the certified manifest in the end.
If the peers lack the blocks between the snapshots, the attempt discards it.

On real processes, the first version still lost the file: a start began with the snapshot that the last checkpoint names, which can be an earlier one. The client now first asks for a certificate of at least its own snapshot.

**Tests.** `TestRestartedRestoreBeginsNoEarlierSnapshotUnlessThePeersLackItsOwn`, `TestRestoreOfOneChunkPerProcessFinishes`, `TestPatchesSurviveARestart` and `FuzzProgressFile`. `TestRestoreOfOneChunkPerSnapshotFinishes` now allows that one more file.

**Cost.** Up to 16 MiB of disk during a restore, which the cap counts.

**Limits.** The blocks of an interrupted roll-forward are fetched again. If they had changed over 400,000 accounts by then, so are the records. A power loss can lose what the kernel has not written.
