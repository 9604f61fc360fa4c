# Transfers that lost their funds at an observer hardly became final

**Found by** an independent tester of payments (a model), in the fix for [unfunded backlogs](replaced-nonce-backlog.md).

**Symptom.** An observer accepts 4,000 transfers, and another transfer spends the sender's balance. After 60 s, 81 were final, and other clients of the observer waited.

**Cause.** The observer forwarded the whole backlog, in parts, to several validators. Each kept the first 16 of its part, and then refused the nonces that those waited for.

**Fix.** An observer forwards only the 16 that a block can take. A pool takes a sender's next 16 nonces even if it holds 16 later uncovered ones.

**Tests.** `TestObserverForwardsOnlyTheUnfundedTransfersThatABlockCanTake`, `TestUncoveredTransfersBehindAGapLeaveSpaceForTheNextNonces`.

The case now ends in 20 s. `TestRefusedForgeryExpiresNoTransfer` needs a refusal by that limit, so its missing nonce is now 16.

**Cost.** A pool can hold 32 uncovered transfers of a sender instead of 16.
