# The status did not name a block that all validators had pruned

**Found by** an independent tester of the operator's tools (a model). After all validators had lost their ledgers, the stall looked like a catch-up.

**Cause.** The peers offered a snapshot that they lacked, and each attempt to restore it reset the count of failed block requests.

**Fix.** A second count survives those attempts.

**Test.** `TestObstacleNamesTheBlockIfPeersLackTheSnapshotThatTheyOffer`.
