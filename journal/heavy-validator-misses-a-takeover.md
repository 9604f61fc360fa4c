# A validator with over a third of the weight forked after a missed takeover

**Found by** an independent tester of the core (a model), on real processes, in 3 of 3 runs. It is not fixed.

**Symptom.** Validators H, P and Q have weights 2, 1 and 1. H and Q are paused, and a confirmed copy of H votes with P. H and Q resume behind a partition, and finalize other blocks.

**Cause.** The quorums of H with P and of H with Q share only H, so no peer knows of both starts.

**No fix keeps the chain live.** The argument for a [sole quorum](sole-quorum-beside-its-copy.md) applies. The original and Q have the same inputs as if no copy existed and P had crashed.
The copy and P have the same as if the original and Q had crashed. In both of those executions, a correct quorum runs and must finalize.

**Rejected design,** by reasoning only: always require a third of the other weight. Then every pause or restart of H stalls the chain while one validator with a quarter is down.

**Test.** `TestKnownIssueHeavyValidatorMissesATakeover`.
