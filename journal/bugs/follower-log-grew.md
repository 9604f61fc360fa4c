# The log of a validator that only followed the chain grew without bound

**Found by** an independent tester of storage (a model). On a link too narrow to vote, the write-ahead log was not replaced in over 70 eras.

**Cause.** Only the start of an era's core replaced the log.

**Fix.** A validator whose core does not run replaces its log at each checkpoint that catch-up stores, once its start-up query is complete.

**Test.** `TestValidatorThatOnlyFollowsRotatesItsLog`.

A later tester found two more cases:

- A validator that reached no quorum never completed its start-up query. It now rotates from 30 s after its start, and still signs nothing before the query completes (`TestValidatorWithoutAStartupQuorumRotatesItsLogAndRejoins`).
- An observer that stays an era behind saves no checkpoint. It now also rotates after `2 * era_rounds` blocks (`TestObserverThatSavesNoCheckpointRotatesItsLog`).

A third tester (a model) found the last case in a validator: 90 eras without a rotation, on a link that kept it 300 blocks behind. Its log holds units, so it can rotate only to a later era.
Catch-up now also saves a former target once it has passed it (`TestValidatorThatStaysBehindItsTargetSavesCheckpoints`). The same run then had 13 rotations in 86 eras.

That tester also read that an own header in a checkpoint could raise the abstention before the query completed, which then did not count as a rollback.
It now does (`TestUnknownSignatureInACheckpointCountsAsARollbackDuringTheStartup`). No double signature was reproduced.

**Safety of the early rotation.** A rotation only moves to a later era, and copies the abstention and the start records. It binds the log to its files only after a registration has begun, so a copy stays marked as one.
The validator still signs nothing until the query completes, and a later response with a header of the new era makes it abstain, because the new log has none.

**Cost.** One more sync per era on such a node.
