# What the slow machines showed

## Question

Which targets does the build with cheaper signatures, reworked streaming and the new client scheduler meet at 300 validators, against 2bb55a1? The
[manual](../../docs/performance.md) has the answers, from 402 machines that ran six networks at once. They precede the last [fix of the client's windows](../bugs/overloaded-client-windows.md).
The rows for `avx2`, `steady`, `catch-up-storm-large` and the first `membership` run are from builds of about an hour earlier.

## The headline's tail

We had blamed the two rounds without a block at each era end. The records of two runs of `fork-bomb` say otherwise. Each has 26 era changes and over 40 rounds with a backup leader.

| transfers that met | share of all | share of those beyond the p99 |
| --- | --- | --- |
| no event | 86%, 83% | 37%, 49% |
| a backup leader | 9%, 9% | 33%, 36% |
| an era change | 5%, 6% | 13%, 3% |
| both | 0.7%, 0.3% | 15%, 5% |

The p99 was 446 and 532 ms. Without the transfers near an era change it is 431 and 530, and without those near a failed leader 416 and 475.
Ordinary rounds took 60 ms in the median and about 300 ms at their own p99. So the next steps are slow ordinary rounds and failed leaders, not overlapping eras.

## Options tried

| option | result |
| --- | --- |
| `relayLossRate` 0.05 instead of 0.135, which sends 19% fewer bytes | `overload` ordered 15,800/s instead of 14,400/s, one run each on the same machines. That scenario has no withholding relays, and an earlier build gave 15,300/s on other machines, so it is only a lead. |
| The lowest priority for a validator that catches up | `catch-up-storm` voted after 41 s with a live p99 of 5.3 times, against 28 s and 1.47 times without it, on other machines. Removed. |
| `worldwide` behind the testbed's proxy | p50 2.2 s and p99 7.6 s. The proxy hides round trips from the nodes, so it is no measure of that scenario. With delays in the network, 2bb55a1 had 1.38 s and 3.0 s. |

## Unexplained

- `national-state` kept a p99 of 0.13 to 0.6 s per second, apart from one period of 25 s with up to 6.4 s. Major faults did not rise in it. A run of 100 s on an earlier build had a p99 of 0.47 s in all, so this may be a regression.
- `peak` falls behind after a validator has had to catch up, and then does not recover. An earlier build held 200,000/s on another processor, but its archive did not keep up.
- Blocks in the burst are only three-quarters full, while the median machine idles for a fifth of the time.

## An earlier build on fast machines

The build before these changes, one shortened run each:

| scenario | result |
| --- | --- |
| `fork-bomb` | p50 0.16 s, p99 0.41 s. On slow machines without `CAP_SYS_NICE` and with it: p50 0.42 and 0.28 s, p99 0.91 and 1.17 s. |
| `burst`, `burst-failure` | p99 1.16 s and 5.5 s |
| `overload` | 20,300/s, p99 3.2 s |
| `deep-forks`, `slow-leaders-worst`, `packet-flood` | p99 0.40, 0.87 and 0.91 s |
| `catch-up-storm`, `power-loss` | voting after 17 s, live p99 1.9 times; final again after 11.6 s |
| 100 new seeds of `attacks` at 300 simulated validators | None resumed late; the slowest took 9.98 s. |
