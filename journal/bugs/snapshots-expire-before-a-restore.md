# With a short snapshot interval, snapshots expire before a restore finishes

**Found by** `bulrush-sim trace --suite changes --seed 1676`. Open.

**Symptom.** Five honest nodes stayed in `catching_up` below height 64 for three minutes, while the chain reached 6,950.

**Cause.** Peers keep a snapshot for two or three intervals, which count blocks and not time. One validator was a quorum alone, so rounds took 26 ms,
and with `snapshot_interval` 4 a snapshot lasted 200 to 300 ms. A node got the manifest and a few of up to 32 chunks, at 60 to 150 ms per round trip, and then started again.
The least disk cap left no blocks to fetch instead. The certificates were available.

The simulator's application cannot [roll forward](../decisions/catch-up.md#a-snapshot-that-outlasts-its-retention), but that does not explain it alone.
The real ledger (24 MiB, a round trip of 100 ms, no bandwidth limit) restored nothing in 100 intervals of 96 ms. With intervals of 1.6 s it took 1.7 s, and with 25.6 s it took 1.4 s.

**Defaults.** An interval of 1,024 blocks lasts at least 25.6 s with the default `min_round`, so peers keep a snapshot for over 50 s, and the default `disk_cap` keeps the blocks.
The bandwidth that a restore needs remains the only limit there.

**Not fixed.** A minimum retention in seconds multiplies the stored snapshots, and retention on request lets a hostile peer hold disk space. A higher minimum of `snapshot_interval` would refuse existing genesis files.

**Tests.** `TestLongKnownIssueSnapshotsExpireBeforeARestoreFinishes`, and `TestLongDistantRestoreFinishesWithTheDefaultSnapshotInterval` with the same links and disk caps.
