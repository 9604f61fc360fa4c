# The servers' limit on old blocks delayed a catch-up storm

**Found by** a full-size run of `catch-up-storm`. The median validator voted after 29 s, nine in ten after 35 s, and the last after 52 s. The live p99 rose 1.33 times.

**Cause.** The download took 21 s, while a typical machine was 40% idle. The limit of 240 MiB/s is divided among all 300 validators, but only about 230 serve.
The last four validators ran on machines that lost 20 to 45% of their time to the hypervisor.

**Fix.** The limit is 384 MiB/s. `TestOldBlocksHaveALowerRateAndDelayNoRecentOnes` has that rate, and twice the validators, so that the limit of one peer does not apply first.

**Result.** In one run on other machines, the median validator voted after 19 s, and 47 of 51 within 30 s, against 36 before. The last three needed 40, 44 and 101 s, on machines without idle time.

**Cost.** The same work takes a larger share of a shared core for a shorter time. The live p99 rose 1.64 times, to 0.90 s, against 1.33 times and 0.83 s.

**Not fixed.** `TestKnownIssueValidatorOnASaturatedCoreVotesLate` shows such a delay with seven validators, of which the returning one has 400 times the testbed's CPU costs. It models the saturated core, not the storm.
