# After a halt, a node with a high threshold refused every read

**Found by** an independent test of governance. One of four validators was paused at a halt, so the last block had 41%. An archive with `threshold_percent = 50` refused balances, histories and statements for good.

**Cause.** Those reads wait for the node's own threshold, and nobody signs after a halt.

**Fix.** A node that has the last block of a halted chain uses that block's threshold if it is lower, which is at least 33%. A request that names a threshold, and each client's check of a proof, still get no more than the block has.

**Test.** `TestHaltedNodeServesItsLastStateBelowItsThreshold`. The original case passes.
