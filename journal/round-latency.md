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

- **A higher priority for the leader** (nice -10 during its turn): the round stayed at 189 ms. The leader uses only 12 ms of CPU while it collects.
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

## What is left

The 65 ms between two-thirds having sent and the leader holding them is the largest item, and we did not explain it. The same fan-in takes 25 ms on idle
machines. It is not the leader's process, which is why priority did nothing. Each message costs the receiving machine about 150 µs in the kernel and
the tunnel, and our guess is that a machine whose core is busy also moves packets late. With two cores a machine the whole round takes 90 ms.

Collecting through about 15 aggregators should save some 35 ms. We did not build it: a hostile aggregator removes 7% of the weight, where the hostile mix
leaves a margin of 8% for a one-level summit, and the leader could no longer blame a forwarder for a bad signature.

Leaving `previous` out of a bundled header would save 32 of its 100 bytes. We kept it, because the signature could then be checked only after the
panorama is resolved, which is the work that an attacker wants a node to do first.
