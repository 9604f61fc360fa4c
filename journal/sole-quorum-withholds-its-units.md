# A sole quorum finalizes alone after an abandoned takeover

**Found by** an independent tester of signing (a model), on real processes, in 7 of 7 runs. It is not fixed.

**Symptom.** As for [a returning peer](returning-peer-released-both-homes.md), but the waiting copy is paused for over 3 s. The original signs again and the copy abstains.
The original then reports `voting`, and its peers `no_quorum`, until it restarts.

**Cause,** from reading. The copy still registers at the returned peer. All peers then report a later start, so the original sends them no units, but they lack the third that halts it.

**Rejected designs,** by reasoning only. Removing the original's signer leaves the key without one, since the copy abstains. Ignoring the reports gets the key banned if the copy has signed.

**Test.** `TestKnownIssueSoleQuorumWithholdsUnitsFromAllPeers`.
