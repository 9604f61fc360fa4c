# Closed inbound ports can interrupt finality

**Found by** an independent tester of network topologies (a model).

**A copied home** stalled the chain without a link to every validator. [Relayed requests](../bugs/relayed-start-up.md) fixed that.

**Few ports.** Ten idle validators finalized 198 blocks in 50 s with all ports open, 60 with four, 16 with two and 9 with one. With two or fewer they often reported `no_quorum`.
The previous release does so too.
Units and proposals of unconnected validators were fetched only after timeouts. The delay estimator counted those timeouts as delay, so the timeout grew to its maximum of 4 s.
Discarding each sample that spans a timeout gave 54 blocks in 68 s instead of 13, but `no_quorum` remained. It was not kept, since those samples are also how the timeout follows a real rise in delay.

## Transfers that waited for the heal

An independent tester of histories (a model) saw, in one run with partial partitions, accepted transfers that became final only after the heal. That run's record was not available.
The symptom repeats with the cause above. In 194 simulated random cuts, 22 had an entry that waited over 15 s, up to the end of the cut, and in all but one the cuts were not confined to a minority.
Where they were, on real processes, every transfer of a validator that was still connected was final within 5 s.

**Fix.** A validator that lacks direct links to a quorum [switches to polling](../../docs/protocol.md#dissemination), and so does one with many such peers. Units then travel over any number of hops within one attempt,
and the estimator measures that time. Validators under a third of the weight cannot switch a well-connected one. No rule of validity, finality or signing changes.

| real processes, 10 validators, 50 s | blocks before | after | slowest transfer before | after |
| --- | ---: | ---: | ---: | ---: |
| star | 18 | 886 | over 19 s | 6.4 s, at the cut |
| line | 3 | 45 | over 19 s, for 96 transfers | 17 s |

**Tests.** `TestFewInboundPortsDoNotInterruptFinality` and `TestEntriesBecomeFinalOverSparseLinks` fail without the fix.
The star of `TestHealOfAPartialPartitionEndsTheBackoff` no longer stalled at one weight, so that test had lost its fault. It now also runs the star as a loss of messages on open connections, and requires the stall there. It still fails without the link probes.

**Cost.** One optional message kind. A validator with sparse links sends 25 to 55 requests a second. It also accepts unsolicited units, so an equivocator can choose its first chain, as it can a collector's.

**Limits.** The switch takes about 5 s from a cut, in which nodes can report `no_quorum`. With 70% of the pairs cut, a simulated entry took up to 19 s, since it moves to a random peer at each hop.
Links that lose messages while their connections stay open do not cause the switch. A star whose center runs the second version is as slow as before.

**Failed attempts.** Limiting the estimator's samples on such validators left a star at 16 blocks in 70 s, because the timeout of its center still grew.
A pause between polls of an eighth of the timeout fed back into the timeout, and rounds grew to 1 s.

## Two waits per hop

On a line, 2 of 64 simulated seeds exceeded the 20 s of `TestEntriesBecomeFinalOverSparseLinks`. In both an era began just after the submission, so the first guess was the backup leaders of a new era.
A trace of each validator's round showed a proposal that moved one hop per 250 ms and more, and only once its block had entries. There were two causes:

1. A validator waited half of its round estimate for a payload's shards before it asked for the payload. On a line no shards arrive, so each hop waited. Over more than two hops, that wait feeds back into the estimate, and timeouts grew to 4 s.
2. An entry moved one hop per executed block, so slow blocks also kept it from the leaders.

| time until all ten entries are final | seeds | median | longest |
| --- | ---: | ---: | ---: |
| Before | 65 | 11.1 s | 23.5 s |
| No wait for shards on sparse links | 128 | 9.7 s | 16.2 s |
| Entries move on at once while the validator reports a quorum | 64 | 6.4 s | 12.3 s |
| **Both** | 128 | 5.4 s | 10.0 s |

`TestLineFetchesPayloadsWithoutWaitingForShards` fails without the first change. The second has no test of its own, since the waits of single seeds overlap.
A block still takes about 0.8 s there. A witness step crosses the line twice more than the timeouts expect, so backup leaders propose beside the first.
