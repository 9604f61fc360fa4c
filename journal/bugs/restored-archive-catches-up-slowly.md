# A restored archive sometimes catches up slowly

**Found by** `historycheck -scenario restores` with seeds 604 and 7313, beside other networks on the same machine. Open.

**Symptom.** The archive needed 11 to 23 s to serve again. Its log showed only "fetching certified blocks or a snapshot", and no response contradicted the order.
Both seeds passed on a quieter machine. With seed 604, the build before the changes of catch-up rates took 14 to 17 s too.

**Wrong guess.** An archive restores a snapshot only after 64 failed requests, and some validators had pruned its next block. But the statuses of a failing run show
that it had the blocks: they read "the consensus loop has not responded for 6s", and then the height rose by 301 at once.

**Cause.** An archive executes every block that it has missed, where another node would restore a snapshot. Each snapshot on the way is made durable with about ten syncs in succession,
and execution waits for the third unfinished one. These seeds draw a `snapshot_interval` of 4 and 8, and put the homes on loop devices that share one disk.
The restore itself does not matter. An archive was stopped for 300 blocks, and started under `strace` with 10 ms added to each sync:

| `snapshot_interval` | time to catch up | `bulrush_ledger_flush_wait_seconds_total` | syncs, the start's included |
| ---: | ---: | ---: | ---: |
| 4 | 9.6 s | 8.9 s | 763 |
| 64 | 1.1 s | 0.4 s | 91 |
| 1,024, the default | 0.7 s | 0 | 51 |

**Not fixed.** With the default, such a disk allows about 10,000 blocks a second. A restore and a backfill would skip the syncs, but the archive would lose the daily snapshots of the gap, which its balance proofs need.
Skipping the snapshots that nobody will request would end the ledger's invariant that every snapshot below the durable height was written, for a parameter that only tests use.

**Test.** `TestKnownIssueSnapshotSyncsLimitTheCatchUpOfAnArchive`: 128 blocks take 6.0 s of virtual time, and the chain makes them in 3.2 s.
