# An era's last block bypassed the payload limit

**Found by** an independent tester of Byzantine behavior (a model), on real processes.

**Symptom.** Two colluders got a payload of 640 KiB finalized while the limit was 160 KiB. One signed the last block as a backup leader, and the other's proposal had no block and voted for it.

**Cause.** `exceedsPayloadLimit` checked only proposals with a block of their own.

**Fix.** It also checks the vote of a proposal without one, unless the majority block supports that vote. An ordinary block cannot take this path, because a new block extends the majority block.

No rule of validity, finality or signing changes: the limit only selects which valid proposal an honest validator confirms, and safety holds for any such choice.
An honest proposal without a block votes for the majority block or its own earlier vote, so it stays eligible.

**Test.** `TestProposalWithoutABlockKeepsToThePayloadLimit`.
