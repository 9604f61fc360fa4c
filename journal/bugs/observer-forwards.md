# Observers' wrong signatures blocked the loop

**Found by** an independent tester of Byzantine behavior (a model), on real processes.

**Symptom.** Two observers per validator forwarded batches of 12,288 transfers, in which 255 forged copies followed each valid one. Finality stopped for up to 24 s, and nobody was penalized.

**Cause.** The pool checked an observer's signatures on the loop, within a budget of a third of all processors, and searched every failed chunk for its invalid ones.
It then marked each forged copy as queued, because the id does not cover the signature, so no decision named a bad signature.

**Fix.** A goroutine of its own admits the batches, like a client's request and within the same budget. Up to 4 MiB wait for it.
A batch with two different transfers or signatures for one sender and nonce is invalid before any check, and the first 512 transfers with a bad signature end the batch. Both disconnect the observer.

**Tests.** `TestForgedObserverBatchIsRejectedAfterFewChecks`, `TestObserverBatchIsAdmittedOffTheLoop`, `TestObserverWorkQueueIsBoundedAndNeverBlocks`.

**Rejected.** A time limit per message on the loop: a few milliseconds cover fewer transfers than an honest batch has.
