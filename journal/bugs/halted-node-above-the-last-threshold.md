# After a halt, a node with a high threshold refused every read

**Found by** an independent test of governance. One of four validators was paused at a halt, so the last block had 41%. An archive with `threshold_percent = 50` refused balances, histories and statements for good.

**Cause.** Those reads wait for the node's own threshold, and nobody signs after a halt.

**Fix.** A node that has the last block of a halted chain uses that block's threshold if it is lower, which is at least 33%. A request that names a threshold, and each client's check of a proof, still get no more than the block has.

**Test.** `TestHaltedNodeServesItsLastStateBelowItsThreshold`. The original case passes.

**Incomplete at first.** A second test of governance found that `ListAccountTransfers` and `GetAccountProofs` still refused the last blocks. The API layer put the configured threshold into those requests, and the test called the service directly.
Both now take the service's `GetOwnThreshold`. `TestHaltedNodeServesItsLastBlockBelowItsConfiguredThreshold` goes through the API, and that case passes too.
