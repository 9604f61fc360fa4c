# Clients avoided nearly all nodes after a slow start

**Found by** runs at full size in which the validators needed 40 s to start. The clients then finalized 150 to 600 of 3,000 transfers a second for 20 s, while blocks came at the usual rate and pools had space.

**Cause.** Each failed connection quadrupled a node's avoidance, up to 5 minutes, also while the whole network was down. A client was left with the few nodes that had responded first.
Once those were slow or silent, it counted the network as overloaded and found no other node with space. We inferred this from the nodes' counters, and the client model reproduces it.

**Fix.** While fewer than half of its nodes, and fewer than 64, are usable, a client avoids an unreachable node for only 2 s. Late nodes and those with invalid responses keep their periods.

**Tests.** `TestLatency/only_silent_nodes_start_early` and `TestLatency/most_nodes_start_late`. In a longer variant of the first, the p50 fell from 47 s to 0.45 s.

**Cost.** A client that has lost most of its nodes for good tries each again after 2 s, as its probes allow.
