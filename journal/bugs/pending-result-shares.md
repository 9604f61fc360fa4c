# One client ended the waits of others

- **Found by** an independent tester of the API (a model).
- **Symptom.** Unsigned copies of a final transfer, at an unreachable threshold, ended another client's wait at 50% with `unknown`.
- **Cause.** Beyond 32,768 withheld results the oldest were ended, whoever held the rest.
- **Fix.** The limit is shared max-min fairly among client addresses.
- **Test.** `TestPendingResultsAreEvictedFromTheLargestClient`.
