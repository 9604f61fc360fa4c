# The end of a partition confirmed a superseded process

**Found by** an independent tester of the core (a model), on real processes: in 5 of 15 runs, and in 4 of 4 if the old peer's link returned 2 s earlier.

**Symptom.** That of the [dead connection](dead-connection-confirmed-a-start.md), but the original signs when the partition ends. Its key is banned.

**Cause.** The 3 s timeout ran from the end of the pause, so it expired during the partition. The peer of the second version then counted at once, before the peer that knew the later start had reconnected.
A new connection to that old peer skipped the timeout altogether.

**Fix.** After a pause, the timeout runs only while the weight that it needs is connected, and no old peer ends it early. The validator only signs later, so the safety argument is unaffected.

**Test.** `TestConfirmationTimeoutBeginsAtTheEndOfAPartition`. On real processes, evidence then appeared in 0 of 5 runs, and in 0 of 4 with the earlier link.

**Cost.** A paused validator without an upgraded third signs 3 s after the partition ends. A needed link that fails at least every 3 s delays it further.

**What remains.** The key is still banned if every informed peer returns over 3 s after the old one (`TestKnownIssueHostileValidatorConfirmsASupersededProcess`).
For a process that was cut off but not paused, a new connection to an old peer still counts at once.
