# A start repeated work that the node had done

**Found by** full-size runs of `power-loss-in-burst`. The first result came 14.8 s after the restart, and 17.4 s once the loss really discarded unsynced data.

**Symptom.** Five validators on a core took 5.6 to 6.9 s to open their stores, and 8.6 to 11.8 s after the real loss. The core was saturated, and did not wait for the disk.
Connecting to a quorum then took 4 to 6 s, the remaining peers 2 s, and the first rounds 1.3 s.

| cause | fix | test |
| --- | --- | --- |
| No flush fell into the first 20 s of a burst, so a start replayed about 375,000 transfers, and could replay 675,000. That takes 1.5 µs each, with a flat profile. | While no flush runs, one starts after 100,000 entries, or one entry for each 64 bytes of the recent changes if that is more. | `TestEarlyFlushWaitsForEntriesInProportionToTheRecentChanges` |
| A power loss takes most blocks of the era from the store. The start executed them from the log, with all signature checks. | A logged proof at the network threshold shows that its block is not void. | `TestStartAfterAPowerLossChecksNoSignatureOfProvenBlocks` |
| The file of the latest certificate was never synced, so the stored blocks above the last checkpoint were checked too. | Each flush of the ledger syncs it. | `TestSyncedCertificateSurvivesAPowerLoss` |
| Catch-up stores one certificate for up to 1,024 blocks, after the last of them. A start in between checked what catch-up had skipped. | `data/blocks/certified-commit` names the last proven commit. It counts only if the store has that very commit. | `TestStartChecksNoSignatureOfAnInterruptedCatchUp`, `TestMarkAppliesOnlyToItsOwnCommit` |

A start now logs the duration of each step.

**Result.** With a real loss, the first result came after 13.4 s, against a target of 12. It took 12.9 s in an earlier run, which was invalid because attackers fell behind their schedule. There, the median validator opened its stores in 3.2 s, had a quorum after 8.9 s and resumed after 10.9 s.
In `burst-wide` with 8 million accounts, 14 starts of crashed validators took 0.7 to 4.1 s. One had taken 27 s in a run without these changes.

**Cost.** A flush writes the changed levels of the recent changes again, which is why the limit follows their size. `BenchmarkExecution` with five ledgers, one run each on a busy machine:

| accounts, and transfers per block | CPU µs per transfer, before and after | written bytes per transfer |
| --- | --- | --- |
| 1 million, 300 | 1.82, 2.07 | 10, 88 |
| 1 million, 1,500 | 1.54, 1.71 | 85, 148 |
| 8 million, 3,000 | 1.80, 2.05 | 145, 179 |
| the same with 128 bytes instead of 64, not kept | 2.08 | 269 |

The heap is up to 16 MiB smaller. An early flush never shortens the pacing of a snapshot, so a start within that time still replays more.

**What remains.** A start with 1 million accounts takes 0.4 s of a core: a third for the replay, and 8 to 15% each for the ledger's state, the preload, the index and the log. With 8 million accounts and an empty page cache, a start took 0.75 s of a core, and 4 to 5.6 s beside four busy processes. Reading the accounts into the page cache is 42% of that, and the filter of the index 14%.
The connections cost what [they did](../decisions/start-up.md). The wait for the remaining peers guards against disk images, and the last third of the handshakes fills it (`TestKnownIssueResumptionAfterAPowerLossWaitsForTheLastPeer`).

**Partitions** needed no change. In a valid full-size run with real partitions, the first result came within 1 s of each heal.
