# Full rounds against pipelined rounds

The full rounds and the timeout rules of this entry were later replaced by [one pacemaker](pacemaker.md).

## The baseline

The baseline is commit `b02703e7ef60ff9258a7830b495ecda5572859ee`. It runs the paper's full rounds: the leader sends its block to every validator, and
every validator sends a confirmation and a witness to every other. It is not a naive first version in other respects. It already has the vector verifier,
the mapped account store and, switched off, the pipelined mode, so a comparison with it measures mostly the message pattern.

`steady` with 300 validators on 60 one-core machines:

| rate | leader timeout | duration | result |
| ---: | --- | ---: | --- |
| 3,000/s | default | 60 s | 16 of 180,000 transfers final |
| 100/s | default | 60 s | 70% final, p50 29 s |
| 300/s | 4 s | 5 min | p50 6.3 s, p99 20.8 s; 11 transfers outlasted the 20 s drain, which the checker counts as violations |
| 1,000/s | 4 s | 5 min, 90 s drain | p50 6.9 s, p99 19.7 s, checker clean |

The 4 s are `--set consensus.min_timeout=4s --set consensus.max_timeout=10s`. The last two rows used a later commit's load generator and checker.
1,000 a second is the highest rate that we saw it hold; we tried nothing between that and 3,000 with the longer timeout.

Our wrong guess: from the step benchmark we expected rounds of 0.8 s. They took 2.5 s. With the default timeout every round timed out, and a round that
times out gave the delay estimate no sample, so it never adapted ([congestion.md](congestion.md)).

## The choice

The baseline's own pipelined mode, one commit later, held 3,000 a second with a p50 of 1.36 s. A validator sends 598 messages in a full round and 14 in a
pipelined one, which adds one summit level instead of two. Full rounds stay as the recovery mode, and `consensus.mode = "full"` selects them for comparison.

[round-alternatives.md](round-alternatives.md) measures a witness step over relays, a single leader and the round pace.
