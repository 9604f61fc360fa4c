# The cost of a validator on slow machines

## Problem

On a slow set of the testbed, `burst` ordered 11,500 of 15,000 transfers/s, in 3.6 blocks a second. The aim was a third less cost per transfer and round.
A third of the machines had no idle time, and the round waits for them. One of those spent 58% of its core in user mode, 26% in the kernel, and lost 13% to its host.

| share of a median machine's core, `perf` in the burst | |
| --- | ---: |
| signatures | 21% |
| everything else in the validators' user mode, of which collection and allocation are a fifth | 34% |
| the validators' system calls and interrupts | 8% |
| the tunnel and its kernel workers | 12% |
| idle | 19% |

Only two functions exceeded 3%. Pages were not the problem: the kernel's page allocation took 0.3%, and the heap and most mapped files already had huge pages.

## Signatures

Time per signature relative to the parent of "Check signatures with shorter randomizers and cached square roots". Old and new verified the same batches in turn, 15 times each,
with a cold second-level cache, on a loaded Zen 5. Senders are Zipf-distributed over a million keys. Each column includes those to its left.

| batch | verifier | old, µs | scalar code | shorter randomizers | hints |
| --- | --- | ---: | ---: | ---: | ---: |
| 280 units | IFMA | 1.4 | 0.96 | 0.90 | 0.81 to 0.88, by noise |
| 150 transfers | IFMA | 1.8 | 0.97 | 0.93 | 0.87 to 0.89 |
| 2,500 | IFMA | 1.2 | 0.95 | 0.86 | 0.81 to 0.82 |
| 8,000 | IFMA | 1.2 | 0.94 | 0.85 | 0.81 to 0.83 |
| 280 units | AVX2 | 4.4 | | 0.91 | 0.90 |
| 150 transfers | AVX2 | 5.6 | | 0.94 | 0.85 |
| 2,500 | AVX2 | 3.9 | | 0.87 | 0.80 |
| 2,500 | portable | 9.7 | | 0.93 | |

**Randomizers** have digits only in the low windows of each lane, so an R point takes 8 bucket additions instead of 16 and no kernel changes.
A bad batch now passes with a probability of 2^-62 instead of 2^-126. The values are secret and new for each batch, so an attacker gets one try per batch that a node checks, and a penalty for each failure.
At 100,000 tries a second, one node would err once in a million years. It would then compute another commit hash than the quorum, and halt.

**Hints** are the x coordinates of 131,072 recent keys. The curve equation checks a hint, so the table has no tags and no lock, and a wrong entry changes no verdict.
They gain less than the missing square roots, because a batch already has one term per key, and each key pays for the check.

The table above overstates them. In one network of 24 validators, six to a core, with blocks of 2,000 and the variants side by side, `perf` counted these samples in the check of a block's signatures:

| verifier | no hints | hints | and prefetched during the square roots of R (chosen) |
| --- | ---: | ---: | ---: |
| IFMA, first 25 s | 3,008 | 3,118 | 3,074 |
| IFMA, after 30 s | 2,797 | 2,820 | 2,787 |
| AVX2, after 30 s | 7,390 | 7,020 | 6,823 |

So they save 8% with AVX2 and nothing with IFMA. Both verifiers use them, to keep one code path.

## Packets

**Acknowledgments of datagrams.** A datagram requested one once the last was 10 s old, and [we had assumed](datagrams.md) that this is rare. But a pair of 300 validators exchanges a message
only every 5 to 10 s, and a confirmation of the path needs one in each direction. The requests went to the collector too, whose messages are half of a round.
The limit now applies to the oldest unacknowledged message. Packets per message for Poisson traffic:

| rule | one message per 5 s | per 10 s | a broken path loses messages for |
| --- | ---: | ---: | --- |
| age of the last acknowledgment: request at 10 s, end at 25 s | 1.40 | 1.89 | 25 s |
| the same at 45 and 110 s | 1.02 | 1.11 | 110 s |
| age of the oldest unacknowledged message: request at 25 s, end 2 s later (chosen) | 1.02 | 1.10 | 27 s and one message |

An idle path now lasts 55 s. A firewall that forgets a flow after 30 s therefore drops some datagrams to the dialing end.

Each path's limit starts with its first lost message, so when a filter dropped all datagrams of 81 processes, they still made 7.5 instead of 11.7 blocks a second after 45 s.
A node that has received no datagram from anyone for 3 s therefore probes each path before it uses it again. The same filter then cost 11 blocks in all.

**Shards.** The code for a block of 320 KB was 5 of 8, whose shards of 64 KB just missed a datagram. Each took two or three TCP segments and an acknowledgment.
The cost model now counts such a shard as two messages, which gives 8 of 12: half the packets and 6% fewer bytes. Above 896 KB nothing changes.
Without that limit a proposal of 2 MB had 40 of 52 shards in two groups, and a test's relay refused the largest one.

## Smaller changes

Shares are those of the testbed's profiles. None was timed alone.

| change | share of a validator |
| --- | --- |
| Provisional results use the ledger's outcome tree, and the execution reuses their list of ids | 2% of the time at an entry node, and 2% of the allocation |
| No copy of a payload that is most of its message | 4% of the allocation |
| The digest of the address records is cached | 0.5% of the time, 2% of the allocation |
| No `TCP_INFO` after a datagram | 3 of 36 system calls in a round |

## Result

`steady` for 15 s with 100,000 accounts, 300 validators on 32 cores of an AMD EPYC without IFMA, alternately. All changes since 2bb55a1 count here.

| | 2bb55a1 | now |
| --- | --- | --- |
| p50, ms | 7,465 (invalid: the clients fell behind), 4,046, 2,686 | 359, 303, 305 |
| p99, ms | none, 7,014, 4,406 | 642, 570, 516 |

With 81 validators at 2.4 rounds a second, whose pairs are as quiet as those of 300, real processes exchanged 578 datagrams a second instead of 806.

**The third was missed.** On loopback, with IFMA, 16 validators and blocks of 2,700, a validator took 36.6, 35.6 and 39.0 ms per second instead of 37.8, 35.7 and 40.4.
That network has no datagrams and no entry nodes, so it shows only the signatures.

On slow machines of the testbed, one shortened run each, and the same machines within a row. The later build also has other changes, among them a cheaper era change.

| scenario | before | after |
| --- | --- | --- |
| `burst`: ordered per second, and the median machine's busy share | 11,200, 78% | 11,900, 75% |
| `fork-bomb`: blocks per second; p50 and p99, ms | 8.5; 371, 932 | 11.4; 279, 838 |
| `rate-steps` with AVX2: most ordered per second | 10,400, on other machines | 12,600 |

We had expected 10 to 12% in the burst, and got 6 to 10%. Its p99 stayed at 9 s. A fifth of the machines had under 7% of idle time. Their user time was 46 to 67%, against a median of 47%,
but the kernel took 20 to 30% and the host up to 26%. So the machines that set the round lose most to packets and disk writes, and the next things to try are a smaller code
and one write of each payload instead of two. A sixth of the rounds in that burst also had no block.

## Not built

| idea | estimate |
| --- | --- |
| The leader sends the sum of four R points' x coordinates, from which about 23 multiplications per point recover them without a square root | 3% of a slow machine with IFMA and 10% with AVX2, less 1.5 to 2% for 8 more bytes per transfer, and a longer step at the leader |
| Affine bucket additions with a shared inversion | 3% of a machine, for new kernels with exceptional cases |
| A code for the observed share of withholding relays, now that shards are datagrams | 19% fewer bytes at 5% instead of 13.5%. Over TCP it [gained nothing](datagrams.md). |
| Pooled buffers for shards | 1.3% of a validator, and an owner for every message |
| `O_DIRECT` for the log | On ext4 on a loop device, five processes on a core took 0.11 to 0.15 ms of CPU time per sync instead of 0.13 to 0.19, and waited as long. |
