# Shared bodies and columns

## Problem

At 300 validators a round took 79 ms with almost no transfers, and five validators share a core, so each millisecond of a validator's fixed cost is 5 ms of the round.
[round-cost.md](round-cost.md) had brought the consensus work to 2.3 ms and ended with "the format fixes it": a unit that missed a bundle gave its creator's next unit a panorama
of its own, and each of those 32 panoramas a round cost a pass over 300 units and a hash of 10 KB. Summit proofs also need all confirmations to sign one value.
The goal was about 1 ms, signature checks included.

## Measurements

`go test ./internal/consensus -run '^$' -bench Round -benchtime 1x -cpu 1` takes one core from the encoded proposal to its confirmation and log record, with real signatures,
30 late units and evicted caches. The machine was an AMD EPYC (Zen 5) at a load average of 40 to 60 on 32 cores, so times are about 1.5 times those of a quiet machine.
Each commit ran nine times, alternately. Times are medians in µs per round; the last column is lowest / median / highest.

| commit | change | decode and screen | verify | add | finality, signing, log | allocations | all steps |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 71419ba | before | 376 | 892 | 1,009 | 673 | 1,598 | 2,451 / 2,972 / 3,531 |
| 6bea0f0 | shared bodies | 225 | 776 | 338 | 405 | 1,344 | 1,535 / 1,732 / 2,302 |
| f312c77 | (the parent of the next row) | 238 | 786 | 362 | 444 | 1,347 | 1,505 / 1,832 / 2,388 |
| f0b5e08 | columns | 205 | 765 | 231 | 354 | 209 | 1,254 / 1,565 / 2,187 |
| 0011a77 | key table | 213 | 741 | 258 | 347 | 212 | 1,158 / 1,612 / 1,916 |
| 0aafb53^ | (attestations, summit proofs, budgets) | 234 | 650 | 264 | 513 | 288 | 1,312 / 1,667 / 2,091 |
| 0aafb53 | bitmap levels | 234 | 792 | 263 | 406 | 309 | 1,380 / 1,725 / 2,086 |
| 90f02b3 | all of this page | 229 | 634 | 241 | 380 | 323 | 1,180 / 1,480 / 2,023 |

The verify column has the same code in its first four rows and in its last four, which shows the noise. At a load average of about 25, two runs of e26c288 took 889 and 950 µs.
At 1,000 validators they took 2.2 and 2.6 ms, and three loaded runs of 90f02b3 took 3.1 to 5.0 ms.

On the testbed (`steady`, 300 validators, 30 s, **one run each**):

| commit | p50 | p99 | blocks/s | received per validator and block |
| --- | ---: | ---: | ---: | ---: |
| 71419ba | 462 ms | 779 ms | 9.2 | 110 KB |
| 6bea0f0, shared bodies | 400 ms | 691 ms | 10.7 | 96 KB |
| f312c77 | 430 ms | 798 ms | 9.8 | 99 KB |
| f0b5e08, columns | 393 ms | 663 ms | 10.7 | 77 KB |

CPU profiles there put the same steps at 2.9 ms a round for c0ae835 (79 samples) and at 1.7 ms for 7229e24 (147 samples), which has neither the key table nor the bitmap levels.

## Shared bodies

Storing each derived panorama would cost 300 entries per late unit. A confirmation points to the proposal's base instead, and the rules handle the creator's own entry apart:

- V1 is free for a timely unit. For a late one it is one look-up if the base covers the proposal that the previous unit confirms, because the base is closed.
- V3 keeps the base's weight per vote, and moves one creator's weight. The body's result is reused only if the base already cites the previous unit.
- V5 counted the previous unit by its panorama's own entry, which a base understates. It now always counts.

The first version passed every test and 1,000 attack seeds, yet dropped the attestation when it sent a unit: all attestations were still empty. The first test with content found it.

`TestValidityMatchesNaiveRules` judges 120,000 random units of both forms with the DAG and with `naivedag`, and the simulator applies `naivedag` to each accepted confirmation of an attacker.
Each of three planted errors fails that test in at least 31 of its 200 seeds. The simulator needed more help:

| error | what it took |
| --- | --- |
| The previous unit need not cover the creator's entry | Only an equivocator can sign such a unit, and admission refuses it first. An accomplice must have it endorsed as a tip. Then 5 of 794 seeds. |
| The base need not cover the previous unit's panorama | An attacker that withholds units: 5 of 860 seeds. |
| One majority block per body | 2 of 9,000 attack seeds, because honest votes must be split at that moment. With stalling links throughout (`split-votes`), 5 of 35. |

## Columns

A bundle of 300 units takes 21.8 KB, against 30 KB for the units alone before. The price is that ids, and so signature checks, depend on the receiver's DAG.

- **A column whose proposal is missing waits.** Dropping it looked simpler, but a node whose round trip exceeds a round would then fetch for ever: each response lacks the bundle
  that arrived meanwhile. In a 100 s `steady` run of 7229e24, 222 columns waited in 73,447 validator-rounds, and none was dropped.
- **The first unit travels whole.** It introduces the body, and as a pending unit it names the missing proposal to the fetch logic, which therefore needed no change.
- **Responses have no columns.** Their proposals are in the same message, and ids derived from unverified citations would make a bad signature nobody's provable fault.
- **Late units have explicit links,** 35 bytes each. Deriving them from the same bundle would save 1 KB of 22. Not built.
- **Accepted units are still structs,** of 168 bytes, in arrays in creator order, and they pass through the one `DAG.Add`. 128 of those bytes are the id, the signature and the previous id,
  which proofs and certificates point to. Parallel arrays would save a third of the memory and need a second validation path. Not built.
- **Units are logged when a sync needs them,** so a leader writes one column instead of about 35 records.

## Bitmap levels

A level was one entry per validator, and each step followed 300 chains. It is now a few (slot, senders) pairs, because all units of a column have one slot, where their sequences differ.
`go test ./internal/consensus/finality -run '^$' -bench Round -benchtime 1x -cpu 1`, warm caches, medians of three runs, µs per round for 33% + all other thresholds:

| DAG | before | after |
| --- | ---: | ---: |
| 300 validators | 58 + 182 | 20 + 6 |
| 201 of 300 | 208 + 337 | 41 + 23 |
| 260 of 300, with weights of 34 bits | 24 + 153 | 34 + 45 |
| 40 with panoramas of their own | 98 + 575 | 130 + 113 |
| all with panoramas of their own | 942 + 7,169 | 1,486 + 2,630 |
| 870 of 1,000 | 93 + 514 | 164 + 30 |

We expected the first search to gain most. It did not: it pays for reading the units and turning entries into bitmaps, and only further searches are nearly free.
So a node now searches all thresholds in every round instead of every eighth. Against that schedule, the hostile rows are up to twice as slow as before.
Keeping a bitmap per cited body in each panorama would avoid the conversion, but hostile panoramas could then take 600 MB at 1,000 validators. Not built.

The old and the new detector gave the same 2,723 claims on 600 random DAGs, and the same traces for 44 simulator seeds, four of them with 70 validators.

## The key table

With A and 2^128 A stored for each validator, a batch decompresses only its R points and needs one 128-bit multiplication instead of two.
`go test ./internal/crypto/sigverify -run '^$' -bench VerifyAll -cpu 1`, µs per signature, medians of five:

| batch | 1 | 4 | 16 | 64 | 300 | 1,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| without | 44.6 | 15.6 | 6.7 | 3.9 | 2.83 | 2.40 |
| with | 33.7 | 10.9 | 4.5 | 2.9 | 2.19 | 1.95 |

[vector-verifier.md](vector-verifier.md) dismissed this as 0.1% of a round, which overlooked the five validators per core and the wider windows.
What is left per signature is one square root and six vector additions. By operation counts, more multiples per key save no addition at this batch size, and their tables would be cold.

## The leader

`BenchmarkCollection`, 300 validators, on the loaded machine: collecting takes 13 ms in batches of 1, 3.3 ms in batches of 8 and 2.1 ms in batches of 64, and the batch that ends in the proposal 0.6 ms.
Leaders on the testbed verify about 35 batches a turn, so a timer that forms larger batches could save about 1 ms, and would delay the last one. Not built.
Ordering the downset with a bitmap and the proofs by integer keys took the last batch from 766 to 764 µs at the median of three runs, and from 723 to 590 µs at best: within the noise.

## Memory, and what hostile validators can add

In the hostile rows, 13% sign a confirmation with the longest attestation and a witness with a panorama of its own, in every round.

| validators | bundle | retained per round | per era of 256 rounds | all steps, loaded |
| --- | ---: | ---: | ---: | ---: |
| 300 | 22 KB | 63 KB (87 before) | 15 MiB | 1.5 ms |
| 300, hostile | 74 KB | 177 KB | 43 MiB | 3.5 ms |
| 1,000 | 67 KB | 206 KB | 50 MiB | 3.2 ms |
| 1,000, hostile | 324 KB | 753 KB | 184 MiB | 19 ms |

Compaction by differences skipped any panorama that was far from its neighbor, and a fetch undid it for good. Four bits per entry took the last row from 936 KB.
The limit on attestations was 1,536 bytes for every set, and is now seven claims: 777 bytes at 300.

This attack has no defense yet. Honest leaders could leave such units out, which would reduce it to absence, but near a bare quorum honest attestations are long and differ too.

## What did not help

Allocating each era's lists of units in advance, with a tighter log buffer, saved 25 KB of allocation a round and no time.

## Settings of the encoding of units in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

The phases are `proposal` < `confirmation` < `witness`. A panorama travels as a run-length coded difference of sequence numbers,
with unit ids only for known equivocators, and is checked against the panorama hash.
An id that equals the batch's last one for that validator is omitted, and the top bit of the validator's 2-byte index says so.

A unit takes 100 bytes beside its body. In bundles and in the log, the first confirmation of a shared body is followed by a *column* with the others: a bitmap of creators, and 64 bytes of
signature each. The receiver takes each sequence and `previous` from the creator's entry in P's panorama, unless the column has a *link* that states them.
A column whose proposal is missing waits for up to 8 rounds, within a limit of 8 columns per peer. Every node holds each unit's own signature.
