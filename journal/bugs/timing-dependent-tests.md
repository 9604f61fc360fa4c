# Tests that depended on the machine's speed

CI and runs on a busy machine showed three tests that waited for a state that passes by itself.

| test | failure | replacement |
| --- | --- | --- |
| `pages.test.js` | The page refreshes every 2 s, and a restore took 2.7 s. The later faults followed the clock, so two more tests missed theirs. | The testbed finishes first. The test restarts its nodes, kills and starts them itself, and passes data to the restoring node in steps until the page shows progress. |
| `TestPenaltyEndsAndBlockDoesNot` | The peer did not dial within the penalty of 1 s. | The penalty is the longest one until the peer has seen it, and then ends by its own timer. |
| `TestIdleConnectionsDoNotLockOutHealthChecks` | It assumed which connection is evicted. | It counts the connections that are still served. |

Two more tests failed in a full run for other causes:

- `TestHeapGoalIsConstantUntilTheLiveHeapNeedsMore` read a goal of 89 MiB instead of 96. The goal follows the process's memory limit, which also counts what earlier tests leave, so the test now runs in its own process.
- `TestLayeredBombExhaustsMemoryCapWithoutAdmission` builds a core that accepts forks without proofs. That core attached an empty proof to such a fork, and the run ended before the memory cap. It now sends none.

No product code was at fault, and every earlier assertion on the product remains.

`TestHostsResumeAfterAnExternalPowerLoss` assumed that its nodes start within 8 s and stop within 6 s, as a reviewer (a model) found by reading it.
It now repeats the setup with a later start time until all nodes are ready before the fault, and restarts them only once their homes are unlocked. The limit of 20 s for the recovery remains.
