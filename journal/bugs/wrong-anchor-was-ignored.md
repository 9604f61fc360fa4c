# A node ignored an anchor with a wrong hash

**Found by** an independent test of [the limits of thresholds](thresholds-after-a-change.md). The node used the genesis instead, without a message, although the anchor may show that it follows a fork.

**Cause.** The comparison only selected the limits.

**Fix.** The start fails if the stored epoch has another hash. A node that reaches the epoch later exits without storing it.

**Tests.** `TestNodeWithAWrongAnchorDoesNotStart` and `TestEpochThatContradictsTheAnchorIsFatalAndNotStored`.
