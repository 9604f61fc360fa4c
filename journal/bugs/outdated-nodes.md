# Nodes of the previous release counted as faulty

**Found by** an independent tester of the wallet (a model). `blocks` avoided such nodes for five minutes and retried silently, and `history` blamed a height of 0.

**Cause.** They send no header and no `final_height`, and the client treated that as a lie or as lag.

**Fix.** They are not avoided, a block stream ends at once if every node is outdated, and the errors name the upgrade. The commands still fail,
because nothing else proves those fields. **Test.** `TestOutdatedNodesFailAtOnceAndAreNotAvoided`. **Cost.** Nodes must be upgraded before clients.
