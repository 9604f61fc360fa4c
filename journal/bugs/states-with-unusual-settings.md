# Accepted settings gave false states

An independent tester of recovery (a model) found these on healthy networks.

| setting | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `idle_round = "10s"` | An observer was in `no_quorum` in 41 of 60 samples, and a voting validator named its peers as not signing. | Constant limits of 5 s and 2 s | The limits are at least four and two idle rounds. An observer whose polls fail stops after 4 s. | `TestLongIdleRoundsGiveNoFalseStates` |
| `era_rounds` 4 | A current validator with a round trip of 300 ms was in `catching_up` for good. | All its units arrived after their era, and only citations measured its lag. | After uncited eras of under 2 s each, it measures its lag with polls. | `TestValidatorWhoseUnitsArriveAfterTheirEraIsReady` |

Restarting the citation timer with each era would have been simpler, but a default era under load is shorter than the timer's limit, so no lag would ever be reported.
Such a validator polls about once a second, and its weight still counts in no block.
