# The log of a validator that only followed the chain grew without bound

**Found by** an independent tester of storage (a model). On a link too narrow to vote, the write-ahead log was not replaced in over 70 eras.

**Cause.** Only the start of an era's core replaced the log.

**Fix.** A validator whose core does not run replaces its log at each checkpoint that catch-up stores, once its start-up query is complete.

**Test.** `TestValidatorThatOnlyFollowsRotatesItsLog`.

A later tester found two more cases:

- A validator that reached no quorum never completed its start-up query. It now rotates from 30 s after its start, and still signs nothing before the query completes (`TestValidatorWithoutAStartupQuorumRotatesItsLogAndRejoins`).
- An observer that stays an era behind saves no checkpoint. It now also rotates after `2 * era_rounds` blocks (`TestObserverThatSavesNoCheckpointRotatesItsLog`).
