# A silent node delays a stream after the other nodes fail once

**Found by** an independent test of the clients. One listed node accepted connections and never responded. After a stall of 10 s or a restart of the other node, the next page came up to 61 s late in Go and 22 s in TypeScript. Nothing was lost or repeated.

**Cause.** A query calls each node once. When every healthy node has failed one call, it waits for the timeout of the silent node's call.

**Open.** A fix must call failed nodes again while only unresponsive calls are open, in `collectResponses` and `queryNodes`, which every read uses. A first attempt repeated only TypeScript calls that had found no new block, so it could not cover a restart. It was not kept.

**Test.** `TestKnownIssueSilentNodeDelaysAStream`.
