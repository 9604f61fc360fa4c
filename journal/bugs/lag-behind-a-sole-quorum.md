# Validators over 15 s behind a sole quorum reported current balances

**Found by** an independent tester of client records (a model), on real processes.

**Symptom.** With weights 13, 2, 2 and 2, the heavy validator has 300 kbit/s and gets 300 transfers/s. The others fall hundreds of blocks behind, and alternate between `voting`, `no_quorum` and `catching_up`.
In 4 of 6 runs of 45 s, up to 23 balances with `is_current` were over 15 s old. Networks without such a validator did not show it.

**Cause,** by reading. The citation lag excludes the time around each change of state, because a stall is no lag. The attempts show that this is not the only cause.

| failed attempt | runs that still fail |
| --- | --- |
| Exclude only the longest pause of a round trip. | 1 of 2 |
| Exclude a pause only if the first measurement after it has the citation. | 3 of 5 |
| Also measure in an era without an own unit. | 1 of 4 |

None was kept, since each can also make a current validator report `catching_up` after a real stall.

**Fix.** A voting validator no longer counts as current by its state alone. It needs citations of a unit that it signed in the last 10 s, or the freshness statements that an observer needs. No time is excluded.
With neither, it reports `catching_up` and keeps signing.

**Test.** `TestValidatorThatResumesWithOldMessagesIsNotReady`. On real processes with 150 kbit/s, 4 of 4 runs failed before, and 0 of 4 after. With 300 kbit/s, neither executable failed on a less loaded machine.

**Cost.** After a stall of over 10 s, a validator reports `catching_up` until its first new citation or statement. One whose citations are over 3 s old requests statements. It is exempt beside earlier versions, as an observer is.
