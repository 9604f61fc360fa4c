# Samples of an account's state

**Problem.** A history, past balance or statement counts the entries between two proved states. An archive kept one state per UTC day, so one second of a busy account cost its whole day:
1.4 million entries and 1 GB for one block, and no statement at all above 5 entries a second. An archive that had restored a snapshot, or whose oldest state was damaged, had no earlier state, and only removing its ledger brought one back.

| option | verdict |
| --- | --- |
| Each entry's number in its outcome leaf | Not built. It changes every result and proof, helps no stored block, and proves no balance. |
| Keep every snapshot | Not built. That is 1,700 states a day, with their mapped files. At 15,000 entries a second, two snapshots are still 750,000 entries apart. |
| Store each interval's old records, and execute up to 1,536 blocks on demand | Not built. It gives the exact height, but one request costs seconds of CPU, and the old records take up to 40 bytes per transfer. |
| **Store one account proof per 512 entries of each account** | Chosen. Every commit has a state root, so the proof exists while the block is executed. A request reads two records, and no verifier or file format changes. |

Only busy accounts need dense states, and this spends disk in proportion to the entries. Any height has two states within 512 entries and a block, whatever the day's or the account's total.

**The interval.** 256 would double the disk cost, and 1,024 would triple the cost of a statement of 1,000 entries at worst, where 512 doubles it.
An offset from the account's index keeps the accounts of a payroll from being sampled in one block. Accounts can be prepared for that, so a block has at most 512 samples. Suppressing another account's sample then takes 262,144 entries each time.

**The API.** Nodes of 0.5.0 reject unknown request fields, so a client cannot ask for samples. Replacing `earlier` and `later` would shrink each page of that release's deposit streams to 512 entries, which a distant client cannot sustain.
So the samples are two further fields of the response.

**Durability.** The samples are synced before each flush of the ledger, and a start executes the later blocks again. A file states the heights that it covers, so a failed write, damage, a restore and an upgrade all show as one thing: a gap.
The node verifies a sample against its stored commit before it serves it, because a start can replace an uncertified block.

## The rebuild

One mechanism fills every gap. A second ledger starts from a copy of the nearest earlier state, or from the genesis, and executes the stored blocks in the background at half a core. It writes the samples, and copies the activation state and the daily snapshots into the node's ledger.
Its directory survives a restart. Executing in the node's own ledger, as the manual repair did, stops the archive for the whole time.
A lost daily snapshot alone starts no rebuild, since the samples bound the cost without it.

## Measurements

`BenchmarkArchive`, with blocks of 1,500 transfers of Zipf traffic, on four cores of a busy machine. Three alternating runs, with and without the samples:

| per transfer | 1 million accounts | 10 million |
| --- | --- | --- |
| CPU µs without samples | 4.0, 3.4, 3.8 | 4.3, 4.1, 4.6 |
| CPU µs with samples | 4.2, 3.6, 4.6 | 4.8, 6.1, 6.1 |
| **disk bytes** | **10.8** | **11.3** |

That is 3 GB a day at 3,000 transfers a second, beside the archive's 48 GB. Other nodes only note which accounts are due, with one multiplication per entry.

On real processes, with one validator, one account received 4 million entries and then 12 million more, all in one day. The statement covers 22 s in the middle of the first 4 million, with 1,007 entries among 3,000 transfers a second. Three runs each:

| entries of the day | `statement --out` |
| --- | --- |
| 4 million | 0.44, 0.43, 0.47 s; 42 MiB |
| 16 million | 0.73, 0.49, 0.49 s; 42 MiB |

A history of 605,000 entries took 21 s and 68 MiB. The first 4 million came from 0.5.0, across three changes. The upgraded archive was ready after 13 s, although it was killed once during the rebuild.
A statement file of 0.5.0 verified with the new client, and a new balance file with 0.5.0.

## Limits

- An archive whose range starts above height 1 cannot execute the blocks below its first state. It has samples only from that state on, and is ready without the others. The archive from which it was split keeps its own and still serves them, and their files can be copied.
  Fetching the lower blocks would work, but each new range would then download and execute the whole chain. It is not built.
- Without samples, which an archive of 0.5.0 never sends, a client holds all entries between two daily states.
- The first rebuild after an upgrade executes the whole chain, and `/readyz/archive` fails meanwhile.
