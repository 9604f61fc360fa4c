# An overload left a client one or two nodes

**Found by** a trace of the client in a run of ten validators with two overloads and a partition.

**Cause.** A hedge that brings the result counts as a fault of the first node. In an overload any node's queue can be the longer one, so honest nodes were avoided for 8 s, then 32 s, and up to 5 minutes.
The remaining nodes' budgets for signatures then limited the drain.

**Fix.** In an overload, a node that has given other results meanwhile gets a bad sample instead of a fault. In one run each, the client kept 4 to 8 nodes instead of 1 to 6, and sent 60,000 hedges instead of 195,000.

**Test.** `TestNodeWithALongQueueIsNotAvoidedInAnOverload`.

**Cost.** During an overload, a node that drops a few transfers and serves the rest stays in use. Each dropped one waits for its hedge.
