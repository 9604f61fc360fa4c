# Results before rules version 2

These are the last complete measurements of the versions with nonces. They are the comparison for scenarios that have no later run.

## Method

The network figures come from `bulrush-testbed run scenarios/NAME.yaml` [on several machines](../../docs/testing.md#run-on-several-machines), with 300 validator
processes, 1 million accounts, 3,000 transfers a second and the default configuration, unless the scenario says otherwise. Validators run as root, five to a
virtual machine of one AMD EPYC core with AVX-512 IFMA and 4 GiB. Attackers, clients and the archive have machines of their own. The round trip is about 2 ms,
and traffic passes through tunnels that use the machine's own core. Machines differ by up to a factor of two, and up to eight networks ran at once on neighbouring machines.
A partition is a route that drops packets, and a power loss drops unsynced writes.

Latency runs from the scheduled send to a checked proof at 33%, retries included. A *gap* is the longest time without a new final block.
Each figure is one run of commit `cef634d`, or of the slightly earlier `7090dc8` (†) or `90a5f9c` (‡). The checker found no violation unless a note says so.

## Cost of the fixes

`bulrush-testbed run scenarios/fork-bomb.yaml --accounts 100000 --out DIR` ran on one machine with 32 AMD EPYC cores, three times for each commit, alternately.
The later commits' testbed also sends probing reads. Its clients sign their own transfers, so the figures omit a [wallet's waits](../../CHANGELOG.md).

| `--validators 60 --rate 3000 --duration 60s` | second version, `2a448cc` | with the fixes, `289ea0f` |
| --- | --- | --- |
| p50, ms | 116, 115, 114 | 115, 114, 113 |
| p99, ms | 216, 217, 209 | 215, 207, 209 |
| maximum, ms | 350, 349, 492 | 336, 340, 401 |
| cores per validator | 0.219, 0.222, 0.212 | 0.249, 0.238, 0.235 |
| peak memory and disk, MiB | 132 and 26 | 134 and 30 |
| a returning validator votes after, s | 2.3, 2.1, 2.2 | 2.4, 2.4, 2.4 |

| 300 validators, `--duration 45s` | `2a448cc` | `d773973` |
| --- | --- | --- |
| final blocks | 95, 113, 111 | 106, 121, 156 |
| final transfers, thousands, of 140 scheduled | 126, 136, 138 | 140, 129, 123 |
| a returning validator votes after, s | 15, 16, 12 | 24, 19, 18 |

No promise check failed. With 300 validators the machine is saturated, and the checker calls all six runs invalid, because the attackers sent under 95% of their forks.

`burst --validators 60 --duration 60s`, on an overloaded host, had a p50 of 15.4, 5.8 and 4.9 s at `2a448cc`, and of 8.2, 5.6 and 4.2 s at `d773973`.
The first run of `2a448cc` was invalid. The other five were valid and broke no promise.

## Scenarios on one machine

Each row is one run with `--accounts 100000` on another machine with 32 cores, which also ran other work. All but `burst` were valid, broke no promise, and finalized every transfer.

| scenario | validators | flags | commit | p50, s | p99, s | peak memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `fork-bomb` | 300 | `--duration 120s` | `d773973` | 0.62 | 1.61 | 145 |
| `deep-forks` | 300 | `--duration 90s` | `d773973` | 0.47 | 2.04 | 139 |
| `power-loss` | 300 | `--duration 120s` | `d773973` | 0.58 | 25.3 | 172 |
| `catch-up-storm`: 3,000 missed blocks | 300 | `--rate 1000` | `d773973` | 0.34 | 1.38 | 140 |
| `burst` | 300 | `--duration 90s` | `d773973` | 26.9 | | 266 |
| `days-behind` | 100 | | `289ea0f` | 0.25 | 1.22 | 142 |
| `partition` | 90 | `--duration 240s` | `289ea0f` | 3.42 | 25.3 | 148 |
| `soak`: 2 h with pruning, at first on an overloaded host | 11 | 10 million accounts | `8e76da2` | 0.15 | 11.9 | 160 |

`burst` saturated the machine, so the clients sent only 85% of the load. One restarted validator [exceeded the memory target](../bugs/memory-of-a-replay.md) in it; the run precedes the limit on a replay's heap. A replay now limits its heap, but the run was not repeated.
After the power loss of all nodes, finality resumed in 16.6 s; the target is 15 s.

## Scenarios

| scenario | target | result | verdict |
| --- | --- | --- | --- |
| `steady` | p50 0.25 s, p99 0.45 s | 0.246 s, 0.464 s | p99 missed |
| `fork-bomb`, seed 1 | p50 0.3 s, p99 0.75 s, gap 1 s | 0.296 s, 0.581 s, 0.54 s | met |
| `fork-bomb`, seed 2 | | 0.293 s, 0.602 s, 0.45 s | met |
| `fork-bomb`, seed 3 (note 1) | | 0.294 s, 0.610 s, 0.53 s | met |
| `fork-bomb`, peak memory and traffic | 1.25 times `steady` | at most 1.05 and 0.93 times; attackers delivered 1.1 GiB a run | met (note 2) |
| `fork-bomb` without ban credit (a patched build) | | seed 1: p50 0.282 s, p99 0.557 s | |
| `fork-bomb` without [`CAP_SYS_NICE`](../../docs/operations.md#shared-cores), 2 min † | | p50 0.39 s, p99 0.77 s | |
| `fork-bomb-flood`, with a signature flood | | p50 0.34 s, p99 1.08 s; attackers delivered 74 GiB | |
| `slow-leaders`, seeds 1 to 3 | p99 1.5 s, not rising | 0.53, 0.58 and 0.49 s; in the second half 0.56, 0.50 and 0.48 s | met |
| `slow-leaders-worst` | the same | 1.14 s: 1.37 s in the first half, 0.70 s in the second | met |
| `slow-leaders-splitting`, `-stealthy`, 100 s † (note 1) | the same | 1.39 s and 0.84 s, falling | met |
| `outage` | p99 2 s in every window | 1.98 s on the return, at most 0.79 s in the other windows | met |
| `deep-forks` | gap 2 s | gap 2.7 s, p99 2.3 s; inside the bound, with at most 286 stored forks of one validator | missed |
| `burst`: 15,000/s for 90 s, hostile mix | p99 2 s | during the burst p50 0.87 s, p99 2.01 s | missed |
| `overload`: 60,000/s offered | quick refusals, 15,000/s | 15,900/s of a peak of 17,300; refusals p50 87 ms, p99 0.34 s; accepted transfers p99 9.9 s | met |
| `dense`: ten validators a core (note 1) | p99 1.5 s | p50 0.81 s, p99 2.10 s | missed |
| `large-state`: 10 million accounts | p99 1.15 times `fork-bomb` | p50 0.53 s, p99 1.22 s: 2.0 times | missed |
| `thousand`: 1,000 validators | keeps up, p99 3 s, 384 MiB | keeps up; p50 1.07 s, p99 2.86 s, 193 MiB | met (note 1) |
| `wide-area`: 4 sites | p50 0.6 s, p99 1.2 s | 0.599 s, 1.15 s | met |
| `wide-area` at MTU 1,500, 90 s † | | 1.52 s, 4.77 s | |
| `worldwide`: 8 sites | p50 1.1 s, p99 2.2 s | 1.21 s, 2.53 s | missed |
| `catch-up-storm` ‡ | voting in 45 s, p99 1.25 times | 41 s; 1.61 times (0.76 s, then 1.23 s) | p99 missed |
| `catch-up-storm-snapshot` | the same | 25 s, by the logs of 50 of the 51; 1.00 times | met (note 1) |
| `catch-up-storm-large`: 4 sites, 10 million accounts (note 3) | 90 s, 1.25 times | 157 s; 1.41 times (3.0 s, then 4.2 s) | missed |
| `days-behind` | serving in 30 s | 8 s; voting after 39 s | met |
| `days-behind-slow`: 3 Mbit/s or a 1 s round trip, 1,500/s | serving in 120 s | 51 s; on 3 Mbit/s without voting | met |
| `partition` | 10 rounds, 5 s | at most 2 rounds, 2.1 s | met |
| `partition-long`: 5 min | the same | 2 rounds, 2.2 s | met |
| `partition-sites` † | the same | at most 2.0 s | met |
| `power-loss` | final again in 15 s | 15.4 s and 13.5 s in two runs | invalid (note 4) |
| `api-load`: 10 validators, a core each | p99 up by 25% | 8% ‡ and 16% † | met |
| `api-load-addresses`: the load from many addresses † | | up by 53%, from 0.16 to 0.24 s | |

In these runs, a validator's peak resident memory was 135 MiB in `steady` and at most 208 MiB, in `burst`. The target is 256 MiB.
Mapped account files add up to 85 MiB, or 609 MiB with 10 million accounts. In `steady` a validator uses 0.068 cores and sends 8.8 Mbit/s.

1. One validator machine was lost, so the checker calls the run invalid. Every failed check concerns that machine's nodes.
2. On a shared core the heap goal is [constant](../../docs/ledger.md#process-memory), so the ratio hides growth below that goal.
3. Two readers at 50% stopped, which violates P4. Their [probable cause](network-results.md#what-only-the-last-runs-showed) is fixed, but the run was not repeated.
4. Power losses came over 10 s after their scheduled times. No promise check failed, and every transfer became final.

`soak-300`, `deep-forks-one-era`, `catch-up-storm-wide` and `packet-flood` have no run on several machines on this version.

### Against the first version

`steady --duration 45s`, alternately on the same machines, except for the last run of `c0ae835`, which was a separate, shorter one:

| commit | p50 of three runs | p99 |
| --- | --- | --- |
| `c0ae835` | 0.420, 0.412, 0.466 s | 0.831, 0.782, 0.850 s |
| `cef634d` | 0.235, 0.239, 0.230 s | 0.517, 0.442, 0.408 s |

[network-results.md](network-results.md) has the gain of each change.

## Rates

`rate-steps` †, all honest, about 20 s at each rate:

| offered | with AVX-512 IFMA, p50 and p99 (note 1) | with `BULRUSH_VERIFIER=portable` |
| ---: | --- | --- |
| 100/s | 0.20 s, 0.44 s | 0.35 s, 0.68 s |
| 3,000/s | 0.28 s, 0.70 s | 0.63 s, 1.21 s |
| 9,000/s | 0.48 s, 0.83 s | orders 6,900/s |
| 15,000/s | 0.91 s, 1.52 s | orders 7,300/s |

The portable run ended with a backlog, so the checker reports unfinished transfers, two lagging readers and 29 nodes whose last read failed.
With that verifier, 60 s of `steady` have a p50 of 0.61 s and a p99 of 1.26 s.

## Resumption in the simulator

`bulrush-sim run --suite attacks` draws attacks with up to a third of the weight hostile, and [charges CPU time](../../docs/simulator.md#cpu-costs).
The target is a final block within 10 rounds and 10 s of the heal.

| validators | flags, with `--first 95000000`, at `2692b57` | late |
| --- | --- | --- |
| 4 to 40 | `--count 20000` | 0 |
| 100 | `--validators 100 --until-resumed --count 300` | 0 |
| 300 | `--validators 300 --until-resumed --count 30` | 3 |

No other check failed. Seed 95000013 has [private proposals and narrow uplinks](../bugs/private-proposals-delay-a-resumption.md), and 95000007 and 95000018 have [floods](../bugs/floods-and-resumption.md) on shared cores.
Other seeds have been late at 100 validators too, for causes that are [still open](../../README.md#known-issues).
[late-resumptions.md](../bugs/late-resumptions.md) and [flow-control.md](flow-control.md) have the causes that are fixed.

## Where the time goes

In `steady` a round takes 64 ms, and the median transfer 3.8 rounds. The three largest costs are:

1. **Messages.** On these machines a TCP message costs as much CPU time as 45 KB of data. The collector reads 300 confirmations a round, which takes about 20 ms ([message-cost.md](message-cost.md)).
2. **Five validators' work in turn**, about 4.5 ms each a round, of which signatures are 28% ([cpu-per-round.md](cpu-per-round.md)). It doubles in `dense` and grows with the payload in `burst`.
3. **The coded broadcast**, until most validators have decoded the proposal: about 23 ms.

[The account store](account-store.md) has its benchmarks.

## Interfaces

`go test ./internal/rpc -run '^$' -bench Interfaces -benchtime 30x`: a devnet of 4 validators on a 32-core AMD EPYC VM that also ran other work, one call at a time.
Milliseconds, p50 (p90) of 30. A command includes starting its process.

| interface | submit 1 | submit 1,000 | look-up | account | stream 100,000 transfers |
| --- | --- | --- | --- | --- | --- |
| gRPC | 69 (96) | 101 (118) | 1.2 (2.0) | 1.1 (1.6) | 128 (155) |
| JSON | 66 (112) | 116 (128) | 1.3 (2.5) | 1.2 (2.7) | 228 (268) |
| Go client, `SkipProofs` | 68 (96) | 107 (126) | 1.2 (1.6) | 0.9 (1.1) | 244 (264) |
| Go client, with proofs | 62 (97) | 117 (130) | 1.2 (1.7) | 0.7 (1.0) | 267 (283) |
| command line, with proofs | 96 (119) | | 26 (35) | 17 (19) | 446 (545) |
