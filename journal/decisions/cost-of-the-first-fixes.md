# What the fixes of halts, forks and losses cost the main job

`bulrush-testbed run scenarios/fork-bomb.yaml --validators 90 --duration 45s` on one otherwise idle machine with 32 cores of an AMD EPYC, with the AVX2 verifier. The builds alternated.
Every run finalized all 135,000 transfers with a clean checker, and its clients attempted their whole schedule.

| build | p50 in ms | p99 in ms | cores per validator | peak disk |
| --- | --- | --- | --- | --- |
| ec101492 | 72, 72, 70 | 143, 140, 132 | 0.172, 0.165, 0.163 | 34 MiB |
| 90feaeef | 70, 70, 71 | 140, 141, 140 | 0.163, 0.161, 0.165 | 36 to 37 MiB |

Latency and processor time are within the spread of the runs. This says nothing about bursts or 300 validators, which were not run.
