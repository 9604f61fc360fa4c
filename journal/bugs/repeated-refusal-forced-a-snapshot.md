# A repeated refusal made an archive skip blocks

- **Found by** an independent test of the core (a model), with one faulty validator of four.
- **Symptom.** An archive restored a snapshot within 0.3 s, although every validator held every block, and so never had the skipped states.
- **Cause.** A refused poll stayed in the list of sent ones. Each copy of the response then counted as another failure, and 64 start a restore.
- **Fix.** A failed response ends its attempt.
- **Test.** `TestRepeatedRefusalCountsAsOneFailure`.
