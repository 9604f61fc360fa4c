# An observer skipped the read index after a finished upgrade

**Found by** an independent tester (a model) of the [read index](old-nonce-behind-a-slow-link.md), on real processes.

**Symptom.** An observer served one read while seven of ten validators ran an earlier version. After their upgrade, and with a delay of 1.2 s, 7 of 8 of its nonces were old.

**Cause.** It remembered the weight of earlier versions that its peers had stated. That weight confirmed each later read at once, so no newer statement was ever accepted.

**Fix.** Only statements from after the start of a read count for that weight too.

**Test.** `TestUnsupportedWeightOfAnEarlierReadDoesNotCount`.

**Cost.** One exchange with a peer for each read during an upgrade.
