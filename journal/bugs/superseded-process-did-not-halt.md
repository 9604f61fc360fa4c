# A superseded process did not halt after a checkpoint with its copy's signature

**Found by** an independent tester of signing (a model), on real processes.

**Symptom.** A paused original resumed after its copy had taken over, and reached one peer before the others. It never reported `halted`, and kept replacing the copy's connections.

**Cause.** The copy's header in a checkpoint or a late start-up response only began an abstention. That cleared the record that the process had signed, on which the halt for the copy's units depends.

**Fix.** All three sources of such a header take one path, which halts a process that has signed. The validator only signs less, so the safety argument is unaffected.

**Test.** `TestSigningProcessHaltsOnAForeignHeaderInACheckpointOrResponse`.

**Cost.** A restored snapshot that has already signed now halts on a late response that proves its rollback, as it did on the unit itself.
