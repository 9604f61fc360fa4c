# A validator with over a third of the weight forked after a missed takeover

**Found by** an independent tester of the core (a model), on real processes, in 3 of 3 runs.

**Symptom.** Validators H, P and Q have weights 2, 1 and 1. H and Q are paused, and a confirmed copy of H votes with P. H and Q resume behind a partition, and finalize other blocks.

**Cause.** The quorums of H with P and of H with Q share only H, so no peer knows of both starts.

**Every fix stalls one execution.** The original and Q have the same inputs as if no copy existed and P had crashed. The copy and P have the same as if the original and Q had crashed.
The bug first stayed open for that reason. But the copy knows that it was moved, so the stall can be limited to a move, at which an operator is present.

**Fix.** A moved home registers until the unbanned peers that lack its start id are no quorum with its own weight. Every quorum of the original then has a peer that refuses its registration and reports the later start.
The takeover record keeps that condition across restarts. With a third of the weight or less, a quorum implies it, and so do the responses that a rebuild needs. The validator only signs later, so the safety argument is unaffected.

**Tests.** `internal/replica/heavy_takeover_test.go`. On real processes in network namespaces, both homes voted before the fix, and the key was banned.
After it, only the original voted in the partition. After the heal it halted, and the copy voted.

**Cost.** A move of H stalls the chain while P or Q is absent or hostile. The status names the remedy: `confirm-moved-home` on the waiting home makes its next start an ordinary one, without this protection.

**Rejected design,** by reasoning only: always require a third of the other weight. Then every pause or restart of H stalls the chain while one validator with a quarter is down.

**What remains.** A disk image keeps the identity of the files, and a copy of a home that has never started has none. Their start with P is indistinguishable from a start of the only home while Q is down,
so only the rejected design covers them (`TestKnownIssueDiskImageOfAHeavyValidatorSignsBesideItsOriginal`).
