# Where a round's time goes

All runs: `steady`, 300 validators on 60 one-core machines, 3,000 transfers a second, 30 to 60 s each, single runs. Other experiments ran on
neighbouring machines at the same time, and two sets of machines differ by 10 to 15% with the same code, so small differences are noise.

## Problem

The first pipelined run had a p50 of 1,355 ms, against a floor of about 300 ms that we had computed from the step benchmark. Validators used only
6.8% of a core each, so two-thirds of every machine was idle or in the kernel. Latency was 4.55 rounds in every run: half a round until the
entry node forwards, one until the block is confirmed, two more until it is final, and one for the certificate. So the round was the thing to shorten.

A temporary build logged the time of each step in every validator. Milliseconds after the leader starts its broadcast, medians over rounds:

| step | first run | with timer slack | with all of the next table |
| --- | ---: | ---: | ---: |
| a relay has its shard | 11 | 8 | 12 |
| half of the validators have decoded | 50 | 37 | 29 |
| two-thirds have sent their confirmation | 141 | 110 | 97 |
| 88% have | 180 | 147 | 123 |
| the next leader holds a quorum | 222 | 191 | 164 |
| it starts its broadcast | 259 | 218 | 198 |

Each machine works for all five validators at the same moment and then idles, so a validator's 8 ms of work takes 40 to 55 ms.

## What each change gained

| change | p50 before | after | note |
| --- | ---: | ---: | --- |
| Timer slack of 1 ms | 1,267 | 1,132 | CPU fell from 6.8% to 5.7% of a core. None of it showed in a Go profile: it was the runtime's monitor thread, which sleeps 20 µs at a time while the process is busy. The neighbouring load also changed between the runs. |
| The whole proposal goes to the next leader; all thresholds are searched every 8th round | 1,132 | 1,029 | Measured together, on other machines. The search was 6% of the profile. |
| 4 of 7 shards in 5 groups instead of 7 of 12 in 2 | 1,029 | 990 | [dissemination.md](dissemination.md) |
| The leader delays its TCP acknowledgments | 990 | 892 | On other machines, and with a late start in the run. Alone, 295 small messages reach an idle machine in 24 ms instead of 29. |
| The client asks the next leader for the certificate; faster hashing and account reads | 892 | 862 | Latency fell from 4.55 to 4.4 rounds, where we had expected 4.1. |

## What did not help

- **A higher priority for the leader** (nice -10 during its turn): the round stayed at 189 ms. A later attempt worked; see below.
- **Preallocating the log.** A 70 KB append with fdatasync costs 0.35 to 0.6 ms of CPU and an overwrite 0.2, so at most 2 ms a round. Not built.
  We had suspected the sync because its stage timer showed 14 ms. That was time spent waiting for the core.

## The tail under attack

The first clean `fork-bomb` run had a p99 of 3,166 ms. Per second, its p99 was often 3 s while its p90 was 1.2 s, so part of the tail was not consensus at all.

| cause | change |
| --- | --- |
| The five validators behind slow links take 1.8% of the transfers, and their forwards always reached a leader that had already proposed. Those transfers waited for the client's hedge. | A late validator also forwards to a later leader. |
| After a stall, clients avoided the healthy nodes ([client-proofs.md](client-proofs.md)). | A late node ranks above a refusing one. |
| A leader that reaches 40% of the validators strands them in the next round without a quorum. The others fetched only after two timeouts. The same turn of the same attacker began the worst period of three runs. | Fetch after the first timeout. |

The first two together brought the same seed to 2,109 ms, on other machines, with a sixth of the hedges. The third came after that run.

## The leader's machine

After those changes, 65 ms still passed between two-thirds having sent and the leader holding their units. We had concluded that the leader's process
was not the cause, because a higher priority did nothing. That was wrong. We sampled all 60 machines with `perf` at 1 kHz and laid the samples over the trace.
In the 175 ms from one broadcast to the next, the next leader's machine spent:

| on | ms |
| --- | ---: |
| its five validators, of which the leader about 25 | 87 |
| the tunnel and the kernel's workers | 33 |
| nothing that the guest could see: gaps of up to 25 ms, which look like the host's CPU quota | about 40 |
| idle | 10 |

The machine is saturated, and the leader gets a fifth of what the tunnel leaves. It had the proposal after 6 ms, needed 7 ms of CPU, and sent its own
confirmation after 53 to 108 ms (medians of two runs). Until then it read nobody else's. The earlier priority probably failed because a turn began only with that confirmation.

Two runs on the same machines differ by more than most changes gain. So one run of 90 s switched among the variants every 12 rounds, about 100 rounds each. Each row includes those above it:

| variant | mean round, ms | CPU per validator and round, ms | kept |
| --- | ---: | ---: | --- |
| before | 175 | 10 | |
| No copy of the confirmation to the second leader, whose machine was as busy as the first's | 163 | 9 | above 64 validators |
| Nice -10 from the round before the turn | 154 | 11 | where the process may |
| Time slices of 20 ms, so that a validator finishes before the next one starts | 151 | 9 | yes |
| Nice +10 between the confirmation and the next shard | 142 | 9 | no: the median rose from 136 to 140 ms, and it costs 20 system calls a round |

[round-cost.md](round-cost.md) and [transfer-cost.md](transfer-cost.md) cover the CPU time itself. The first `fork-bomb` run with these three changes and the constant heap goal had rounds of 154 ms, where one before had 206.

Nice -10 still left the leader's four neighbours a third of the core. Two later runs of `fork-bomb` changed the variant every 2 s:

| variant | mean round, ms: slow machines | faster ones |
| --- | ---: | ---: |
| nice -10 | 84.6 | 63.4 |
| nice -19 (chosen) | | 60.7 |
| nice -10 and time slices of 0.5 ms | 87.3 | |
| nice -19 and those slices | 78.8 | 59.9 |
| `SCHED_RR` | 84.4 | |

In the first run, top-ups of any size, earlier top-ups and 3 ms between a client's batches each changed the p50 by under 3%, or raised it.

### More that did not help

- **Reno instead of BBR.** We suspected BBR's pacing on idle connections. The median round was 169 ms against 176, within the noise.
- **Proposing sooner.** The leader waits for 88% of the weight or a third of a round. Stopping earlier made rounds *longer* in `fork-bomb`: a unit that misses
  its bundle gives its creator's next unit a panorama of its own, which every validator must resolve. Variants alternated every 10 s, in two runs:

  | the leader stops waiting | mean round, ms | p50, ms |
  | --- | ---: | ---: |
  | as shipped | 206 | 933 |
  | at 86% | 212 | 1,025 |
  | at 86%, or after half the wait at 73% | 231 | 1,308 |
  | at 73% | 236 | 1,755 |
  | as shipped, second run | 154 | 661 |
  | only after a third of a round | 158 | 737 |
  | after a wait 1.5 times as long | 161 | 729 |

  With full blocks, stopping at 73% shortened a round from 841 to 757 ms. We did not add a second rule for that tenth.
- **Other shapes for full blocks.** With that early stop, 14 of 21 shards in 3 groups took 757 ms; 14 of 18 in 3, 781; 16 of 21 in 6, 837; 24 of 30 in 4, 745.

## A leak that only five minutes showed

Two-minute runs of `fork-bomb` had a p99 of about 1.5 s, but the five-minute run had 2,157 ms and a mean of 197 MiB per validator, against 128 in `steady`.
The API keeps the latest certificate for each threshold, and a certificate's headers point into its era's DAG. Each late bomber that is exposed
makes one more high threshold unreachable, so its last certificate retained a whole era. The live heap outgrew the constant heap goal.
The service now copies those headers when the era changes. The same seed on the same machines then had a p99 of 1,549 ms and 134 MiB,
though with less load on the neighbouring machines, so the latency gain is not the fix's alone.

## Overload

At 60,000 offered transfers a second, a client sent nearly every transfer in a message of its own and got each refusal in another: about 2,000 packets a second
on each machine, which by the cost per message is half of its core. The client now spaces its messages to a node by a fiftieth of its hedge delay, up to 100 ms.
Throughput under overload went from 66% to 87% of the peak, measured together with the changes above.

## What is left

A validator that restarts under load peaks at 150 to 200 MiB, where the others stay under 140. With 300 validators on one 32-core machine and idle cores, restarts stayed under 140 MiB.
With the restarting processes pinned to busy cores, one reached 162 MiB briefly, while it replayed its log. Its live heap was 23 MiB, and it had just allocated 185 MiB: 52 in the check of the
account files and about 100 for replayed blocks. So the cause is probably garbage that a starved collector falls behind on. Reusing those buffers is the next thing to try.

A round is now the broadcast (30 ms), five validators' work in turn on the slowest machines (60 to 80 ms), and the leader's wait, block and sync (30 ms).

Collecting through about 15 aggregators would take the 300 messages off the leader's machine. We did not build it: a hostile aggregator removes 7% of the weight, where the hostile mix
leaves a margin of 8% for a one-level summit, and the leader could no longer blame a forwarder for a bad signature.

Leaving `previous` out of a bundled header would save 32 of its 100 bytes. We kept it, because the signature could then be checked only after the
panorama is resolved, which is the work that an attacker wants a node to do first.
