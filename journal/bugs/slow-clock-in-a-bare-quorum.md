# One slow clock in a bare quorum made every round longer than the last

**Found by** `historycheck -scenario wrong-clocks` (seed 9103). Three of ten validators were down, and one of the others had a slow clock. Rounds grew from 0.1 s to 1.4 s within 20 s,
and the three needed 13.5 s to serve again. The simulator's tests had wrong clocks, but with all validators running, and asserted only that finality continues.

**Cause.** Such a validator confirms a block only [after a third of the weight has](../decisions/block-time.md). Those votes go to the next leader alone, which shared them after 60% of its timeout.
That is 1.5 times the delay estimate, and every validator then took the round as a sample of that estimate.

| option | verdict |
| --- | --- |
| Correct the clock by the time of final blocks. | Rejected. Each hostile block could then advance the corrected clocks by another second, so slow clocks would count toward the third that can move the time. |
| Close the round with a witness at once. | Rejected. A leader with a fast clock would end the round before any backup's turn. |
| Take no sample from a round with shared units. | Rejected. A real rise of the delays causes the same rounds. |
| Poll the next leader for the votes. | Chosen. It changes no rule. Only a node whose clock is behind the proposal's parent too does so, which no hostile leader can cause. |

Simulated mean time per block and longest gap, with rounds of 100 ms, a tenth of the clocks a minute slow, and a third of the validators down for 60 s:

| validators | right clocks | before | after |
| ---: | --- | --- | --- |
| 4 | 107 ms, 0.4 s | 239 ms, 2.2 s | 135 ms, 0.6 s |
| 10 | 109 ms, 0.5 s | 1,096 ms, 3.2 s | 112 ms, 0.4 s |
| 31 | 111 ms, 0.6 s | 915 ms, 5.1 s | 121 ms, 1.1 s |

With every validator running, slow clocks now cost a little more, since they are on time and so lead: 111 against 105 ms at 4 validators, and 113.2 against 112.5 ms at 31.

**Test.** `TestBareQuorumWithASlowClockKeepsItsRounds`.
