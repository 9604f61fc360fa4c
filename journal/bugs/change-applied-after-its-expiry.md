# In a stall, a change applied after its expiry

**Found by** an independent test of governance. A halt that was first submitted 5 s after its expiry ended the chain.

**Cause.** Nodes compared the expiry only with block times, and the first block after a stall can repeat the time from before it.

**Fix.** A node neither accepts, relays nor proposes a change that has expired by its clock. It confirms a block with one, beyond a tolerance of 1 s, only once over a third of the weight has voted for it, so a hostile leader gains nothing.
Validity still reads no clock, and the fix also protects rules version 2. A node keeps reporting a change that it holds as pending until a final block is past the expiry, because a block from before may carry it.

**Test.** `TestChangeThatExpiresInAStallNeverApplies`.
