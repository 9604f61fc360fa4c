# A silent node delays a stream after the other nodes fail once

**Found by** an independent test of the clients. One listed node accepted connections and never responded. After a stall of 10 s or a restart of the other node, the next page came up to 61 s late in Go and 22 s in TypeScript. Nothing was lost or repeated.

**Cause.** A query called each node once. When every healthy node had failed one call, it waited for the timeout of the silent node's call.

**Fix.** The query for a stream's page calls a failed node again, after 250 ms and then with a doubling delay of up to 2 s, unless its data is pruned or invalid. Only first calls keep the query open and determine its error. Otherwise, overlapping retries of failing nodes could keep it open forever. Other reads still call each node once, except that Go also retries the proof of a height that a node has reported. Without that, a second independent test saw 54 s after an outage between a page and its proof, and at most 0.1 s with it. TypeScript waits up to its call timeout of 10 s there. A first attempt repeated only TypeScript calls that had found no new block, so it could not cover a restart.

With 101 addresses, the page now came at most 1 s after the deposit in 12 trials of a restart, and 0.1 s in 12 of a stall.

**Cost.** While a call is pending, each failed node gets a further call every 2 s, or more often at first.

**Tests.** `TestSilentNodeDoesNotDelayAStream`, `TestRetriesAreBoundedAndDoNotProlongAQuery`, their counterparts in `typescript/test/deposit-lag.test.ts`, and `TestSilentNodeDoesNotDelayTheProofOfAPage`.
