# Two homes with one key both signed

**Found by** a review, which documented it as a limit. An independent tester (a model) showed it on real processes.

**Symptom.** Two homes are initialized with one key and different addresses. The first is cut off before its unit arrives anywhere, and the second signs the same sequence.

**Cause.** A process learned of another only from its units, or from a listener at its own address.

**Fix.** A process signs only after a quorum has durably registered its start id, a position with a random token. A peer accepts one token per position. Copies of one log derive the same
position, so at most one gets a quorum, and the other abstains. A process repeats its request on each new connection, and halts once a third reports a successor.

A plain counter was the first design. An old copy that restarts often enough would overtake it, so the position advances only past a registered one.
Rejections carry no proof, so they cause an abstention only from a third of the weight, or while the chain advances without the validator. Otherwise one hostile peer could stall a network that restarts.

**Tests.** `TestOnlyOneOfTwoNewHomesWithOneKeySigns`, and `internal/replica/registration_test.go`.

**Cost.** Each start takes another round trip and a sync on each side. The peer protocol has version 5, and the log has record kinds 8 and 9, which earlier releases refuse.
A peer with version 4 counts as accepting, so an upgrade cannot stall, and the protection is complete once such peers, hostile ones and the validator itself weigh under a third.
No rule of validity or finality has changed, so their safety argument is unaffected.

The extra messages changed the simulator's random draws, and `TestLayeredBombCostDoesNotDependOnItsSize` failed. It compared one node's count of 210 KB pages, 5 to 10, within 10%,
and failed for 4 of 8 seeds before this change. It now compares the sum over all honest nodes and four seeds, within the same 10%. A [second reading](../decisions/replaced-tests.md) found the cause of that spread.
