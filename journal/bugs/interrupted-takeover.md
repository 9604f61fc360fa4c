# Neither home voted after an original resumed during a takeover

**Found by** an independent tester of the core (a model), once, on real processes. A developer (a model) reproduced it in two ways.

**Symptom.** A paused validator resumes while a copy of its home starts. The original halts, the copy abstains, and a chain that needs the validator stalls until a rebuild.

**Cause.** The copy's registration halts the original. The copy then saw the original's new units, or its handshake, and abstained.

| the original resumes | fix | stalls on real processes, before and after |
| --- | --- | --- |
| In the 3 s for which a confirmed home waits for an absent peer. The copy registered on responses from before that. | Such a response counts only while its connection lasts. The copy thus learns of the units before it registers, and the original goes on. | 13 of 16, and 0 of 16 |
| While the registration is synced or in transit, which `strace` delayed. | The copy keeps its registration, becomes unverified, fetches the original's units, and signs after the inventories of all validators. | 6 of 18, and 0 of 20 |

**Safety.** The second fix lets a process sign that would have abstained. It first holds every own unit that it has seen or that any validator states after the registration, and logs them.
It is then equal to a copy that was made after those units, so the safety argument is unaffected. It refuses while any peer lacks its signing state, and abstains as before if the peers that register starts lack a third.

**Tests.** `TestCopyVotesAfterItsOriginalRanDuringTheRegistration` and `internal/replica/interrupted_takeover_test.go`.

**Cost.** A moved home that loses a connection of its quorum during the wait begins the 3 s again. No message or record has changed.

**Failed attempt.** The second fix alone left the first case stalled, because the absent validator gives no inventory.

**What remains.** That still happens if the original's first unit falls between the copy's last response and its registration, or reaches only peers to which the copy has no link
(`TestKnownIssueInterruptedTakeoverWaitsForAnAbsentValidator`). Signing without the absent validator would risk a permanent ban to end a temporary stall.
A [restart of the copy](restart-during-a-takeover.md) had the same effect.

**A peer of the second version** made the copy abstain, although the upgraded ones halted the original. An independent tester of the core (a model) showed that in 3 of 3 runs.
The copy now keeps its registration if the other peers have a third. The upgrade of that peer then ends the stall without a rebuild (`TestInterruptedTakeoverCompletesAfterTheUpgradeOfAnOldPeer`).
The test of the abstention now has two old peers of three, because with one it required the bug.

Until that upgrade the chain stalls (`TestKnownIssueOldPeerStallsAnInterruptedTakeover`), because the second version has no inventories. Its start-up response cannot replace one:
it omits early proposals and messages of a later era, which that version does not discard on request. A unit of the original in those buffers would be evidence against the copy's first.
