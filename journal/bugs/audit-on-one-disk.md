# The final audit stalled 300 validators on one machine

**Found by** runs of the testbed: 2 of 4 ended with `unreadable_order`.

**Cause.** A node reads whole blocks to serve their headers, so all nodes together read about 8 GB at once. Finality stopped for 10 s, while other nodes' account reads waited for it.

**Fix.** The monitor first reads the accounts, metrics and evidence of all nodes. It then reads the same headers as before from 8 nodes at a time, each with its own timeout.

**Test.** `TestAuditReadsFewOrdersAtOnceAndOnlyAfterAllStates`.
