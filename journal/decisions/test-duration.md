# The duration of the tests

## Problem

`go test ./...` took 14 minutes on two cores, and 20.5 minutes of CPU time, so no scheduling could bring it under ten. `.ci/run` took 19 minutes on 32 cores, most of which were idle.

| part | seconds on two cores | cause |
| --- | ---: | --- |
| `internal/testing/sim` | 352 | 660 s of CPU time, half of it in twelve sweeps over seeds or fault times |
| `cmd/bulrush` | 290 | Process tests that ran one at a time, and mostly waited |
| `cmd/bulrush-testbed` | 198 | One test waits for a drain of two minutes. |

## Options

| option | result |
| --- | --- |
| A garbage collector with `GOGC=400` in the simulator's tests | 7% less CPU time. The profile is flat, so it was not kept. |
| Parallel process tests | Kept. CI limits them to five at a time, because their real-time limits apply only on an idle machine. |
| Fewer seeds for everybody | Rejected: it loses coverage. |
| **A sample of each sweep, and the slowest tests only with `BULRUSH_LONG_TESTS`** | Kept. CI sets the variable, so it runs every case as before, and also the simulator's sample. No assertion changed. |

The two kept options together gave 8 minutes with compiled packages in the cache. With an empty cache they took 10.4 minutes, as a user without privileges.
After four more tests were sampled or skipped, such a run took 11.8 minutes while the host had 50 runnable threads on 32 cores. Fourteen more then moved to the long tests, without a new measurement.

## CI

Its steps form groups that run one after the other: everything in virtual time at once, with the builds; the tests of real processes, browsers and proxies at once; the other packages; the race detector; the fuzz targets.
Running the first group beside the second would make the process tests see a busy machine and relax their limits.
One run took 13.7 minutes: 27 s for the generated code, and 198, 169, 65, 270 and 91 s for the groups.
