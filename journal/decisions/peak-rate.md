# Holding 200,000 transfers a second

## Problem

`peak` held its rate for at most 20 s. Then a validator fell behind, and the network did not recover. The runs below are from AMD EPYC VMs of 32 cores with the `avx2` verifier, which differ by about a fifth.

I suspected a snapshot, the replay set and the memory limit, since all three grow for about that long. None was a cause. Execution never waited for a flush, and a limit of 8 GiB
instead of 768 MiB made no difference. In four of those six runs the rate fell to between 30,000 and 100,000 a second, and in only one a validator was behind.

## Causes

| cause | evidence | change |
| --- | --- | --- |
| A resend of an ordered transfer decoded its block, once per transfer, while its stream waited | A validator used 2.5 to 3 cores outside the stages, at a quarter of the load | [Each block is loaded once](../bugs/resends-fed-the-overload.md) |
| [Fetches were slower than the chain](../bugs/validator-served-as-an-observer.md) | A lag of 55 to 67 blocks that did not shrink | The rate of fetches follows the chain |
| Parts were checked one at a time, only while the loop was free, and a proposal waited for them | The checks ran 55% of the time, and 1.5 of 4 cores were idle | "Check parts in a queue of their own" |
| Each signer of the load generator submitted to all 16 clients, and so waited whenever one verified a block's results | A send lag of 3 to 12 s, with half of the clients' cores idle | "Give each client of the load generator its own queue" |
| The API's budget is charged wall time, which included the waits for the pool's lock | Submissions were charged 2.0 to 2.3 s per second, of a budget of 2, for 0.6 s of CPU time. In a trace, they mostly waited for that budget. | "Do not charge a submission for its waits for the pool's lock" |

## Results

Three runs per row. Rows with the same VM ran alternately, and each row adds to those above it.

| build | VM | duration | final per second, thousands | p99, s |
| --- | --- | --- | --- | --- |
| the first two changes, and the client's new windows | 1 | 60 s | 167, 179, 185 | infinite: the clients sent 83 to 94% |
| the queue for parts | 1 | 60 s | 171, 190, 194 | infinite: they sent 87 to 98% |
| the generator's queues | 2 | 30 s | 183, 205, 204 | 13.0, 1.38, 0.83 |
| uncharged waits | 2 | 30 s | 205, 203, 202 | 0.66, 0.38, 0.40 |
| the same | 3 | 60 s | 156, 200, 166 | infinite (P11), 0.71, 23.1 |
| four full parts per block | 4 | 50 s | 171, 200, about 130 | 23.7, 5.4, not finished |

The processors of VMs 3 and 4 waited 19 to 466 s per run for their host, and those of VM 2 under 18 s. So the target is met in short runs on a quiet machine, and in one of six longer runs.

## Saturation

On VM 3 a network that had once filled its pools stayed at 9 blocks a second of 17,000 transfers, where 23,000 fit. Each of the four parts could take a quarter of the block, but a citation adds 64 bytes.
So the fourth part never fitted, and was built, sent and checked in vain. With 280,000 a second offered, that build ordered 149,000 to 160,000. With the overhead subtracted, it ordered about 180,000 and 185,000 on VM 4,
and 100,000 in a run that waited 248 s for its host. The two builds did not run on the same VM.

What stands in the way: a saturated network is still slower than the 211,000 a second that the API's budget enforced by charging the waits, so a backlog drains slowly or not at all.
Validators then use 3 of their 4 cores, refuse about 100,000 resends a second, and the loop builds for a third of the time. Smaller pools, and a build that does not scan the whole pool, are the next things to try.

## Options

Single runs differ more than most options do. So one build switched four options every 2 s, in all combinations, with 250,000 or 300,000 a second offered. In 96 periods the mean was 211,000 a second,
and each difference has a standard error of 6,000.

| option | transfers a second | blocks a second, of 20 | verdict |
| --- | ---: | ---: | --- |
| Parts are checked on arrival, in their own queue | +9,000 | +4.7 | Kept. It lowered the waiting submissions by 27%. |
| A proposal does not wait for the parts of its own round | +4,000 | -0.4 | Kept. It matters only with the first, and then adds 11,000 (error 8,000). |
| A batch of signatures uses two cores instead of four | -3,000 | -2.9 | Dropped |
| Pools of twice the capacity | +5,000 | -0.1 | Dropped |

A second such build, offered 260,000 or 300,000, switched between the API's budget, a threefold one and uncharged waits, and again doubled the pools half of the time. All six runs degraded, five of them to 150,000 a second or less,
with over 300,000 waiting submissions. The budget had been the admission control. I infer that transfers which wait for seconds are hedged and then take space in several parts, and each round scans the whole pool.
So the budget itself stays as it is. The [fourth part](#saturation), which I found later, explains some of that loss.

## Recovery at a lower rate

`peak-recovery` runs at 70% of the rate of `peak`, offers 1.5 times that rate for 30 s, and returns. The checker's recovery rule applies. It has not been run at full size.
In these runs the four validators shared two cores, and two clients and the archive two others. The scenario lacked `hosts`, and `--rate` scaled it. Each row is one run, on a machine that other jobs overloaded.

| verifier | rate, and in the overload | final per second in each 10 s of the backlog | end of the backlog, after that of the overload | p99 before and after, ms | checker |
| --- | --- | --- | --- | --- | --- |
| `avx2` | 19,000; 35,000 | 29,000 | 10 s | 617, 171 | clean |
| `avx2` | 21,000; 45,000 | 32,300 to 41,200 | 23 s | 427, 196 | clean |
| `avx512-ifma` | 28,000; 60,000 | 32,700 to 44,100 | 52 s | 908, 609 | clean |
| `avx512-ifma` | 32,000; 69,000 | 52,700, falling to 30,700 | not within 95 s | | one period at 79% of the capacity; all transfers final |
| `avx512-ifma` | the same, for 100 s | 29,100 to 37,400 | not within 70 s | | the backlog outlasted the run (P11) |

So the network recovers at up to about 70% of the rate at which it drains. At 32,000 a second it had kept up before the overload, with 85% of its cores' time, and afterwards drained slowly or not at all.
A probe of 20 s at 50,000 a second with `avx2` also fell from 33,200 to 22,800.

The CPU time per transfer varied from 8 to 19 µs within one backlog, and we did not separate the other jobs' part in that. Saturated blocks came two to five times a second.
A profile of them has no single cause: 22% for signatures, 10% for map lookups, 8% for building parts and 6% for the collector. Nothing was changed.
