# A lost epoch notice caused a penalty for an honest peer

**Found by** the simulator, in seed 4654 of the suite `changes`.

**Cause.** An observer lost the notice of an epoch with a further validator. It then decoded the last block of one of that epoch's eras with the old set's size, and took the failure for a malformed response. Only data that decoded could be recognized as that of a later epoch.

**Fix.** A catch-up response that fails to decode after a commit of an unknown epoch, or in a checkpoint of a later era than the epoch's first, counts as a refusal. A hostile peer gains nothing, since a well-formed commit of an unknown epoch already had that result.

**Test.** `TestLostEpochNoticeCausesNoPenalty`.

Four of 30,000 further seeds showed two other gaps.

- An observer without blocks sends only catch-up requests, so no validator repeated its notice, and it refused every response for good. A response of an unknown epoch now makes it query that peer's epoch (`TestObserverQueriesTheEpochAfterALostNotice`).
- A node in epoch 0 states no epoch. A validator that had restarted in a later one assumed its own, and penalized a list of distances for the earlier set. A new connection now resets the peer's epoch to 0 (`TestValidatorThatStatesNoEpochCountsAsInEpochZero`).
