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

**That was not enough.** The loss still cost rounds, which the last release did not pay. These are blocks per 15 s with real processes, on a busy machine:

| build | without loss | three windows with 10% loss |
| --- | ---: | --- |
| before | 168 | 64, 65, 93 |
| this fix, two runs | 213, 229 | 118, 145, 158 and 130, 170, 180 |
| the last release | 214 | 219, 220, 206 |

Under a tenth of the datagrams continued. In the simulator they came from validators whose trials succeeded.

**Second fix.** Two rules apply while the margin is below a sixth, where the last release always used TCP:

- The margin must be twice the loss rate, which a node measures from the gaps in the sequences of the datagrams that it receives. The rate expires 30 s after the last gap.
- Without a load, any timeout selects TCP for 2 minutes. All validators see it, so they also try again together. A gap shows only at the pair's next datagram, which takes too many rounds of small blocks.

| simulated rounds of that network | no loss | 10% loss: TCP alone | the first fix | and the loss rate | and the timeout |
| --- | ---: | ---: | ---: | ---: | ---: |
| 500 transfers/s, 30 s | 620 | 621 | 538 | 547 | 614 |
| 14,000 transfers/s, 20 s | 247 | 194 | 86 | 170 | not measured alone |

With real processes on four saturated cores, blocks per 15 s of loss were 110 to 128 with a limit of 12.8 s, whose trials cost more than in the simulator. With 2 minutes they were 132, 148 and 158,
and 158 without loss. The last release had 136 to 187 in three runs.

The rate of missing shards would show a loss sooner, but withholding relays raise it too. A timeout under a load cannot select TCP, because bad leaders would then take a fifth of the capacity.

**Tests.** `TestSustainedDatagramLossCostsFewRounds` now requires 95% of the rounds, and `TestMeasuredDatagramLossMovesALoadToTCP` covers the load (both long). `TestGapInTheSequenceRaisesTheLossRate`.

**Cost.** Under a load, detecting a loss takes about 2.5 s of rounds. Hostile validators can skip sequences, and so select TCP while the margin is below a sixth.
