# A second `init` undid `init --recover`

**Found by** an independent tester of the operator's tools (a model), by reading.

**Symptom.** `init --recover` and then `init --archive` left a log that says that the key has never signed, so the validator would not abstain by itself.

**Cause.** `--recover` only omitted the log, and left no record.

**Fix.** It creates the file `recovered`, with which no later `init` creates a log.

**Test.** `TestRepeatedCreateGivesARecoveredKeyNoSigningState`.
