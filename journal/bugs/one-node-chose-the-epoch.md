# One of several nodes chose the epoch of a client with an old genesis

**Found by** an independent check of the promises. It was a documented limit.

**Symptom.** A client whose genesis is older than the trust period accepted the latest epoch from one node, if the others were down or 2 s slower. With leaked keys, that node continued their epoch and could prove anything.

**Cause.** Only an explicit anchor needed two nodes, and the first response started the straggler timeout.

**Fix.** In both clients, two nodes must respond unless only one is listed. The second has 10 s.

**Cost.** Such a client cannot start while only one of its several nodes is up. A current anchor, or a list of that node alone, avoids that. A running client is not affected.

**Limit.** A client that lists one node, or only hostile ones, has no fix. The branch of the leaked keys and a chain that has never changed its validators send it the same bytes. Refusing both would stop every such client 30 days after the genesis.

**Tests.** `TestExpiredGenesisTrustsNoSingleOneOfSeveralNodes`, and "a client without trust takes the latest epoch from no single one of several nodes".
