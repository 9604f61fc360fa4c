# The replay set

## Problem

Without nonces, a transfer executes at most once only if every node remembers its id until it expires: 660,000 ids at 22,000 transfers/s with the default
expiry of 30 s, and 1.95 million at 65,000/s. The set is consensus state. It must serve speculated blocks that may lose, be frozen for a flush without a pause,
yield its expired ids in sorted order for the [seal](expiry-proofs.md), and do bounded work per block whichever ids and expiries senders choose.

## Structure

| option | result |
| --- | --- |
| A hash table per second, sorted when it is sealed | Not built. One second can hold the whole capacity, so one block would sort 4 million ids. A partition by id prefix does not help, since senders can search for ids with equal prefixes. |
| Sorted immutable runs per second | Not built. The largest merge copies the whole set, and a look-up searches every run. |
| Short fingerprints in memory, ids on disk | Not built. Seals and snapshots need the full ids in order, which would be a second structure. |
| Sorted pages of 64 ids per second, copied on write | Chosen. An insertion moves at most two pages and one directory, a seal is a prefix of the set, and a frozen view is a list of pages. |

Uniform ids fill all pages at the same pace, so with plain splits all of them would be half empty at once. A full page therefore first gives ids to a neighbor. That takes 38 bytes per id
at every rate measured. A speculated block keeps its own ids in a map, and its seal merges those of its ancestors with the set.

## Memory

The first version (83c3342) kept the pages in the Go heap. My guess was that pointer-free pages cost the collector nothing. They cost it no scanning, but they count
as live: they double its headroom, and above the soft limit it never stops. With 1 million accounts at 65,000/s the ledger's live heap was 206 MiB, and execution took
4.1 µs per transfer under the default limit of 192 MiB, against 2.2 µs without a limit (one run each).

`BenchmarkSteadyState` at 65,000/s checks, adds, seals and removes each id. Ranges cover three alternating runs on one core of a busy Xeon VM; the second row ran separately.

| pages in | µs per id, one expiry per second | expiries spread over the window | peak RSS, MiB |
| --- | --- | --- | --- |
| the Go heap | 0.50 to 0.63 | 1.4 to 1.7 | 165 to 184 |
| the Go heap, limited to 100 MiB | 0.88 to 0.93 | | 100 |
| anonymous mappings | 0.54 to 0.72 | 1.6 | 96 to 101 |
| a shared mapping of a file | 0.60 to 0.77 | 1.6 | 97 to 100 |
| that file, synced and evicted every 5 s of block time (one run) | 1.3 | 3.8 | 97 |

The last three rows are prototypes without snapshots. A file would let the kernel evict ids, but it writes each one to disk again, a full disk becomes a SIGBUS during execution, and senders who spread their
expiries leave no page cold. So be4c76c chose anonymous mappings, with a reference count per page. A frozen view releases its pages when it is collected, so no reader can outlive them.
The ledger's live heap at 65,000/s fell to 98 MiB. Later runs of the final code, with more load on the machine, took 0.80 to 0.85 µs per id, and 2.0 with spread expiries.

A frozen view also retains every id that expires while the flush runs, which I had not counted: 17 MiB at 22,000/s. The flush now writes the set first.

Indexing the buckets by their offset from the first second saved 0 to 0.13 µs per id in three alternating runs, which is close to the noise.

## Cost of the format

`BenchmarkExecution` decodes and executes 2,048 blocks with flushes and without signature checks: 1 million accounts, Zipf senders and recipients, 20 blocks per second, no references, `GOMEMLIMIT=192MiB`.
For 2bb55a1 the same benchmark uses nonces. Ranges cover three alternating runs on one core of the same VM. The CPU time omits flush work that runs while the next block is generated.

| transfers/s | version | payload bytes per transfer | CPU µs per transfer | live heap, MiB | peak anonymous memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 2bb55a1 | 72.2 | 1.4 to 1.5 | 9 to 11 | 37 to 38 |
| | rules version 2 | 79.9 | 3.2 to 3.6 | 21 to 22 | 61 to 65 |
| 22,000 | 2bb55a1 | 72.5 | 0.9 to 1.1 | 16 to 18 | 64 to 67 |
| | rules version 2 | 79.8 | 2.8 to 3.0 | 43 to 44 | 168 to 173 |
| 65,000 | 2bb55a1 | 72.6 | 0.9 to 1.0 | 19 | 79 to 88 |
| | rules version 2 | 79.8 | 3.0 to 3.1 | 95 to 96 | 318 to 323 |

The estimate of 7 more bytes held. The estimate of 0.7 µs did not: the new rules add 2 µs. In a profile at 65,000/s the replay set took 0.9 of them (insertion 0.44, look-up 0.30, the block's own map 0.09, the seal 0.07),
and the state root 0.66. I did not break down the rest, which includes the longer id preimage, the larger entries and the flush of the set. The longest seal took 3.3 ms and the longest insertion of a block 6.5 ms.

A forwarded transfer takes 137 bytes plus its amount, against 144. Expiry and `max_fee` are coded against the previous entry instead of a header, so a builder needs no first pass.

## Rules that the design left open

- The first block of rules version 2 creates the treasury, also after a new genesis, so there is one rule and no genesis file must list it. If the account table is already full, a transfer cannot pay a fee above 0.
- A recipient's history counts only applied transfers. A failed one may name no account, and changes nothing for its recipient.
- A payload of the wrong version is valid and all its entries are dropped. Validity then needs no knowledge of the era's rules, which the ledger's stored state does not have.
- An entry below the end of the last seal is dropped whatever the block's time, so a falling block time could not make a transfer execute twice.
