# Two tests had data races of their own

**Found by** one run of CI under the race detector. In both, the test broke an invariant that the product keeps.

| test | cause | fix |
| --- | --- | --- |
| `TestHistoryEndsAtDamageThatTheIndexFindsDuringTheRequest` | It replaced the account index while a timer that reads it was pending. | It runs in virtual time, and lets the timers expire first. |
| `TestTinyTLSRecordsCannotBypassTheBudget` | It wrote to a socket that the outbox had released, and a later control frame scheduled that socket again. | It takes the outbox's flag `isScheduled`, as every writer must. |

With a forced delay and a forced late control frame, the old tests report both races and the new ones neither. No assertion changed.
