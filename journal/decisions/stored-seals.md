# Stored seals and outcome trees

## Problem

[Expiry proofs](expiry-proofs.md) first stored nothing, on the assumption that old seals are rarely needed. An overload makes them the most frequent request, and [it then sustained itself](../bugs/late-transfers-sustained-an-overload.md).
The result of a late transfer must cost about as much as its signature check, whatever the window, the rate and the size of its block.

## Options

| option | result |
| --- | --- |
| A cache of 2^24 keys | Run at 20 validators: all transfers became final, but memory reached 387 MiB. A restart empties it, and any size has a cliff. |
| Rebuild on demand, and share the work among concurrent requests | Not built. A backlog has one seal per second, so each block is still decoded 60 times. |
| Store the seal in the block's frame | Not built. It changes the format of the block files and of catch-up, and fetched blocks would still have none. |
| Rebuild all missing seals in the background after a start | Not built. An archive would read its whole history, mostly for seals that nobody requests. |
| Store positions in blocks instead of ids, at about 5 bytes per key | Not built. A proof has 16 keys from up to 16 blocks, and the replay set does not know positions. |
| Separate files of chunks, written by execution; a missing seal is rebuilt once, on demand | Chosen. |

## Design

A chunk is a subtree with its Merkle path: 128 keys of a seal, or 64 outcomes. A proof takes a binary search in the file's table, the record's directory and one chunk, and hashes only that chunk. A node holds one small entry per file in memory.

The executing goroutine writes the records without a sync. A queue to another goroutine would have to drop seals or grow during a catch-up, and those after a snapshot restore cannot be rebuilt.
The files are derived data: every read has a checksum, a record of an earlier process must match the commit in the block store, and a file that fails is deleted. A full disk loses records and stops nothing.

A rebuild covers the missing seals within half a window of the requested one, up to 524,288 keys, since they need almost the same blocks. So its cost per seal still grows with the rate, but it is paid once, and on at most half of a processor.

Outcome records serve resends, which are recent. They are limited to 1/32 of the disk cap and 512 MiB, which is 15 minutes at 15,000/s. Beyond that a resend decodes its block, also in the background.

Settlements use the budget of queries. In that of payments, a client's resends would have made its own new transfers wait, and then get `overloaded`.

## Costs

On one busy AMD EPYC VM.

| | before | after | benchmark |
| --- | --- | --- | --- |
| Proof from a seal that is not in memory, at 22,000/s | 0.21 s | 37 µs | `BenchmarkProveKey/stored` |
| The same if the seal is not stored | 0.21 s each time | 2.4 s once, half of it asleep, with about 23 other seals | `BenchmarkProveKey/rebuilt` |
| Result of a transfer in an uncached block of 8,192 | 4.6 ms | 0.12 ms | `BenchmarkResendFinalTransfer` |
| Executing goroutine, per transfer | | 25 ns for the seal, and 38 to 42 ns for the outcome | `BenchmarkStoreRecords` |
| Disk, per transfer | | 36.4 bytes for the seal, and 38.6 while the outcome is kept | the same |

`BenchmarkFollower` took 2.9 to 3.3 µs per transfer before and 2.6 to 3.6 µs after, in three alternating runs, so its noise hides the change. In a profile of an overloaded validator, the writes take 1%.

The seals are the real price. An archive grows by 47 GB more a day at 15,000/s, and a validator's disk cap holds about 30% fewer blocks.

The first version broke the automatic rebuild of a ledger under a cap of 16 MiB, because the new files took its space. A rebuild now deletes the outcomes, and then the seals, if it needs to (`TestLedgerRebuildTakesTheSpaceOfOutcomesAndSealsIfItMust`).

## Runs

Four validators, two to a core, at 15,000/s: a client's 900 expired transfers of 180 seconds were all proved in 3.6 s, and its new payments took at most 0.49 s. Before, 88 of 900 were still `unknown` after 90 s, and payments took up to 18.7 s.

`overload-recovery`, scaled to seven validators on one core and 2 million accounts, on a machine whose other load changed the capacity between 8,000 and 16,600/s:

| overload | before | after |
| --- | --- | --- |
| 21,000/s for 25 s, both builds at once, and then with their cores exchanged | 13,100 and 10,449/s | 10,721 and 12,110/s; both builds were slower on the same cores |
| 15,000/s for 60 s | 12,090/s, recovers | 12,280/s, recovers |
| 21,000/s for 60 s | 16,636/s, recovers; the machine was quiet, and no payment expired | 8,358/s, **does not recover** |
| 28,000/s for 60 s | not run | 7,911/s, **does not recover** |

In both failed runs the client's backlog exceeded the 30 s of an expiry. Each payment expired in that queue, was proved expired, signed again and appended to it: 2.5 million times in the last run.
The validators spent 16 to 18% of their time on settlements, and the client 44% on checking its own signatures one by one in `verifyAbsence`. So cheap settlement is necessary for a recovery, but the client's queue needs a fix too.
