# A validator that had missed a few rounds never returned to a fast chain

## Symptom

Four validators with a core each ordered 60,000 transfers a second, and one was paused for 1 s. For the remaining 40 s it was mostly 25 to 150 blocks behind, although it had a third of its core to spare.
It repeatedly logged that it cannot keep up with live rounds. In `peak`, any stall of a validator had the same effect.

## Causes

A validator keeps only the last few proposals and parts. Once it is over four rounds behind, it fetches every payload until it is current, so its peers must serve those faster than the chain grows.

1. `replica.Open` built the response scheduler one line before it found out that the node is a validator (since "Let observers serve observers"). So the scheduler had an observer's weights, until the first change of the
   validator set. Every peer but validator 0 got the minimum of 8 KiB/s for units and payloads, and no precedence over observers. The total for catch-up was 64 MiB/s, where 300 validators should each give 1.7.
2. The total for fetches was fixed at 4 MiB/s, which is 50,000 transfers a second.

I read the code first and saw only the second cause. The first showed in the simulator: one payload took a peer's budget for 16 s, where the constants predict 0.13 s.

## Fix

The scheduler gets the validator's weights from its start. The total for fetches is at least four times the chain's rate, and the shares rise with it, so up to 13,000 transfers a second nothing changes.
A rate for each peer that follows the chain, as catch-up has, would let one hostile validator take the whole class.

Four simulated validators, one run each:

| transfers a second | pause | before | after |
| --- | --- | --- | --- |
| 65,000 | 3 s | up to 124 blocks behind for the 12 s of the run | current after 1.25 s |
| 200,000 | 1 s | up to 156 for 14 s | after 0.75 s |
| 200,000 | 3 s | up to 257 for 12 s | after 2.25 s |

With only the first fix, the first row ended in a violation: the honest validator's refused requests made a peer pause its reading.
On real processes at 60,000 a second, the validator now reports `catching_up` for 0.2 and 0.5 s after pauses of 1 and 2 s.

Tests: `TestValidatorSharesItsFetchRateByWeightFromItsStart`, `TestFetchRateFollowsTheChainAndStaysSharedByWeight` and `TestPausedValidatorReturnsToAFastChain`.
