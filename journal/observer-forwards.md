# Observers' wrong signatures blocked the loop

**Found by** an independent tester of Byzantine behavior (a model), on real processes.

**Symptom.** Two observers per validator forwarded batches of 12,288 transfers, in which 255 forged copies followed each valid one. Finality stopped for up to 24 s, and nobody was penalized.

**Cause.** The pool checked an observer's signatures on the loop, within a budget of a third of all processors, and searched every failed chunk for its invalid ones.
It then marked each forged copy as queued, because the id does not cover the signature, so no decision named a bad signature.
