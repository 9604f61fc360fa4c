# An accepted change left only suspended leaders

**Found by** an independent test of governance. A founder of weight 20 was removed while both other validators, of weight 3, were suspended. No block followed, and suspensions end only with blocks.

**Cause.** The last block of an era limits the suspensions to a third of the old set. A change copied them into the new set unchecked.

**Fix.** Under rules version 3, `LimitSuspensions` runs again on the new set. Under version 2 that would change validity, so a leader does not propose a change unless over a third of the new set is active and unsuspended.
That is what the two limits guarantee together under version 3. The change stays pending until the suspensions end, or version 3 activates.

**Tests.** `TestChainOutlastsTheRemovalOfItsOnlyLeader`, and `TestChangeLeavesLeaders` for both versions.

**Cost.** None. A leader of 0.5.0 can still propose such a change under version 2.
