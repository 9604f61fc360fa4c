# A queued batch could penalize the next observer in its slot

**Found by** an independent tester of peer connections (a model), by reading the code.

**Symptom.** None on real processes.

**Cause.** The job that admits a batch named its sender by slot, which another observer may hold when the job runs.

**Fix.** The job compares the generation of the connection before and after the admission, and ends if it has changed. That also discards the waiting batches of a penalized observer. The comparison and the penalty are not atomic; a change between them costs one reconnection.

**Test.** `TestQueuedBatchDoesNotAffectTheNextConnectionOfItsSlot`.

**Cost.** An observer that reconnects repeats its waiting batches.
