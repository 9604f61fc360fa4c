# The fixed cost of a round

## Problem

At 300 validators, a validator spent about 7 ms between the arrival of a proposal's shards and the sending of its confirmation, and about 4.5 ms of that did not
depend on transfers. Five validators share a core, so each millisecond is 5 ms of a 170 ms round. Profiles from the testbed gave these shares of a validator's
CPU time: adding units to the DAG 11%, unit signatures 8%, decoding the broadcast 5%, parsing it 4%, logging the units 2% (and 10% of all allocation).

## The benchmark

`go test ./internal/consensus -run '^$' -bench Round -benchtime 1x -cpu 1` takes one core through 200 rounds, from the encoded proposal to the confirmation and
its log record. It has 300 validators, real signatures and 30 late units a round, and writes to 64 MB before each round to evict the caches. It leaves out shards
(`BenchmarkBroadcast` has those), the payload, the disk and the garbage collector's own time.

The machine was an AMD EPYC (Zen 5) with a load average above its 32 cores and no instruction counters. Times of one binary vary by up to 50% between runs, so old and
new ran at the same moment, and a step that a change does not touch served as the control. Byte counts repeat to 0.1%. Nothing here was measured on the testbed.

Per round, lowest / median / highest of five runs:

| | before | after | 20 faulty, before | after |
| --- | --- | --- | --- | --- |
| adding units, µs | 1,236 / 1,562 / 1,579 | 674 / 795 / 849 | 1,067 / 1,442 / 1,809 | 656 / 771 / 806 |
| finality, signing and the log record, µs | 450 / 505 / 515 | 388 / 462 / 527 | 434 / 531 / 693 | 462 / 552 / 589 |
| all steps, µs | 2,654 / 3,137 / 3,317 | 1,964 / 2,294 / 2,446 | 2,356 / 2,933 / 3,727 | 2,015 / 2,332 / 2,571 |
| allocated KB | 438 | 334 | 402 | 310 |
| allocations | 1,812 | 1,298 | 1,710 | 1,237 |
| retained KB | 125 | 87 | 121 | 83 |

## What each change gained

| change | gain by itself, per round |
| --- | --- |
| All receiver groups get the same shards ([coded-broadcast.md](coded-broadcast.md)). | About 220 µs at 70 KB and 900 µs at 700 KB, with warm caches. Not in the table above. |
| One pass groups a panorama's cited units by body, and the rules read about 35 groups. A unit points to its checked body instead of copying three pointers. | Adding units takes half as long. 4 KB less retained. |
| The log record is written from an iterator, into a buffer that is large enough. | 97 KB and 275 allocations less. At most 50 µs, which is within the noise. |
| The target of `errors.As` no longer escapes for every unit. | 299 allocations less. No measurable time. |
| An old panorama keeps only its differences from its round's proposal. | 34 KB less retained, or 8.7 MB in an era of 256 rounds. It **costs** about 50 µs and 60 allocations. |

The second row includes three shortcuts, which were not timed separately:

- **V1** compared a panorama with that of the cited unit that was accepted last. For a unit that follows a late one, that is its own predecessor, a round older, so all 300
  entries differed. It now starts from the cited unit with the latest slot, usually the proposal.
- **V5** regrouped the cited units whenever the panorama changed, and a bundle interleaves two rounds. A panorama now remembers the panorama that a quorum of its cited units have.
- **V3** searched the cited units for one that supports the vote. It now tries the latest one first.

To check that the rules did not change, a temporary test gave 1.57 million random units to the old and the new DAG, with forks, uneven weights and a window of 3.
85% were invalid, under V0, V1, V2, V3 or V5. Every error text, majority block and stored entry was equal. Twelve simulator traces from four suites were equal too.

## What did not help

- **A contiguous table of each validator's last four units**, so that resolving reads memory in order. `Resolve` itself fell from 341 to 200 µs in the profile, but the
  step did not get faster (587 and 611 µs before, 610 and 629 after). The cache misses seem only to have moved to the next reader of the same units.
- **Loading every validator's latest unit in one loop before a bundle**, so that the misses overlap: about 50 µs, under 1% of a validator's round.
- **Allocating units 97 at a time**, with skipping unchanged runs when entries are parsed: 297 allocations and 2 KB less, no measurable time. Parsed candidates cannot
  share an allocation at all, because one pending unit would keep a whole hostile batch alive.
- **Finding a panorama's differences when it is compacted** instead of when it is stored. We expected the cold comparison to cost more, but could not tell the two apart.
  The second stayed because its invariant is simpler.
- Our first guess at the design was to patch a cached panorama entry by entry. A late unit travels with its creator's next one, so successive panoramas alternate between
  rounds and differ everywhere. The first benchmark listed the late units first, which hid that. Not built.

## What is left

Of the 2.3 ms, by the benchmark's steps and its profile:

| item | µs | note |
| --- | ---: | --- |
| unit signatures | 740 | 2.5 µs each |
| SHA-256 of about 32 panoramas of 10 KB | 250 | The format fixes it. Resuming from the state of a shared prefix would save half at best, under 1% on the testbed. |
| the rest of adding units | 550 | Mostly the first cache miss on each unit of the last two rounds. |
| finality, the certificate, signing, the log record | 460 | No part is above 150 µs. |
| parsing and screening | 290 | Allocation and 300 unit ids. |

The single check of the shard header's signature stays, because a relay must verify before it forwards, and unverified shards could not be charged to their leader.
Of the 87 KB that a round retains, 53 KB are units of 176 bytes, 128 of which are the id, the signature and the previous id. A peer that fetches old units expands
their panoramas again until the era ends, so the worst case is about the old size.

[columns.md](columns.md) continues from here, with a change of the format.
