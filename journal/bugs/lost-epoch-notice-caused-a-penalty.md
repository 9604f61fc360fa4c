# A lost epoch notice caused a penalty for an honest peer

**Found by** the simulator, in seed 4654 of the suite `changes`.

**Cause.** An observer lost the notice of an epoch with a further validator. It then decoded the last block of one of that epoch's eras with the old set's size, and took the failure for a malformed response. Only data that decoded could be recognized as that of a later epoch.

**Fix.** A catch-up response that fails to decode after a commit of an unknown epoch, or in a checkpoint of a later era than the epoch's first, counts as a refusal. A hostile peer gains nothing, since a well-formed commit of an unknown epoch already had that result.

**Test.** `TestLostEpochNoticeCausesNoPenalty`.
