# UDP loss near a bare quorum slowed the chain severalfold

**Found by** an independent test of the broadcast: 45 of 64 validators, 24 ms apart, lost 10% of their UDP packets. 15 s had 33 to 55 blocks instead of 138.

**Cause.** Datagrams need [a smaller margin](../decisions/network-cost.md#changes) than in the last release, which used TCP here. A timeout paused them for 400 ms, however often they had failed.

**Fix.** Each failed trial doubles the pause, up to 12.8 s. A trial succeeds after 4 own units without a timeout, after 16 following one failure, and after 64 following more.
A timeout with no own datagram unit since the last one does not double or renew a long pause. So a bad leader gains a doubling only if its turn falls into a trial, and must repeat that after every pause.

**Options.** Rounds in 30 simulated seconds of that network, one seed each. It has 620 without loss, and 621 over TCP.

| rule | rounds |
| --- | ---: |
| a constant pause | 401 |
| doubling, and a timeout during a pause halves it | 411 |
| doubling, with trials of 16 units from the second failure on | 434 |
| trials of 16 units from the first failure on | 509 |
| trials of 16 and then 64 units (chosen) | 538 |

The validators' pauses end at different times. So short trials succeed while the others still use TCP, and paused validators see the timeouts that the others cause.

**Tests.** `TestSustainedDatagramLossCostsFewRounds` (long), `TestPauseDoublesOnlyWhileTrialsOfDatagramsFail` and `TestTimeoutsOverTCPDoNotRenewALongPause`.
Without loss, `fork-bomb`, `slow-leaders`, `outage` and `burst` have the same counts of datagrams and rounds as before, at 64 validators and two seeds each.

**Cost.** After a loss has ended, datagrams return up to 12.8 s later. Frequent timeouts of another cause also lengthen the pause.

**What remains.** The loss still costs rounds, which the last release did not pay. These are blocks per 15 s with real processes, on a busy machine:

| build | without loss | three windows with 10% loss |
| --- | ---: | --- |
| before | 168 | 64, 65, 93 |
| this fix, two runs | 213, 229 | 118, 145, 158 and 130, 170, 180 |
| the last release | 214 | 219, 220, 206 |

Under a tenth of the datagrams continue. In the simulator they come from validators whose trials succeeded. Counting the gaps in received sequence numbers would show the loss directly, and was not tried.
`TestKnownIssueSustainedDatagramLossLowersTheBlockRate` (long) is the expected failure.
