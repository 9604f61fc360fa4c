# A sole quorum finalizes alone after an abandoned takeover

**Found by** an independent tester of signing (a model), on real processes, in 7 of 7 runs. It is narrowed, not closed.

**Symptom.** As for [a returning peer](returning-peer-released-both-homes.md), but the waiting copy is paused for over 3 s. The original signs again and the copy abstains.
The original then reports `voting`, and its peers `no_quorum`, until it restarts.

**Cause.** The copy still registers at the returned peer. All peers then report a later start, so the original sends them no units, but they lack the third that halts it.

**Rejected designs,** by reasoning only. Removing the original's signer leaves the key without one, since the copy abstains. Ignoring the reports gets the key banned if the copy has signed.

**Fix.** The original records its next sequence when a peer first reports a later start. The copy's log is older than that report.
Once a peer has cited a unit from that sequence on, it holds one half of any evidence that the copy could cause. Reports of that exact start id then withhold no units.
No condition for a signature has changed, so the fix can cause no fork, and the safety argument is unaffected.

**Tests.** `TestPeersOfASoleQuorumVoteAfterAnAbandonedTakeover` fails without the fix. `internal/replica/abandoned_takeover_test.go` covers its limits. On real processes the peers voted again in 3 of 3 runs, once the copy was stopped. A running copy still kept the original from its peers, which was [fixed later](abstaining-copy-kept-the-connections.md).

**Cost.** If the copy has signed after all, the chain has already forked, and the original's units can now reveal the evidence sooner.

**What remains.** Without such a citation, the original cannot tell whether the copy has signed, and still withholds its units (`TestKnownIssueSoleQuorumWithholdsUnitsFromAllPeers`).
After its next pause it signs nothing until it restarts, as before: a peer that has registered the abandoned start would not report a second copy with the same count.
