# A damaged ledger waited for an operator, and damaged blocks for a reader

**Found by** the independent checker of the promises, and a tester of the operator's tools (models).

**Symptom.** A checksum mismatch stopped a node until someone removed `data/ledger`, and two such nodes of four stalled the chain. Damage to a superseded snapshot
cost the intact newest state as well. Damage in a sealed segment was found only when a client read it.

**Fix.** The node renames the ledger's files and starts again in the same process. It deletes them only once a new state has their height, because a pruned node
without peers cannot recompute them. More damage within an hour stops the node, since the disk is then failing. A start drops a damaged earlier state.
A background task reads all sealed segments. Blocks that every node has lost cannot be recomputed by any protocol.

**Tests.** `TestNodeRebuildsALedgerWithAChangedBitAndStopsAtTheNext`, `TestFilesThatAreSetAsideStayUntilTheirHeightIsRebuilt`,
`TestDamagedEarlierStateDoesNotCostTheNewest`, `TestCheckFindsDamageThatNoClientReads`.

**Cost.** Up to 2 MiB/s of reads. The disk cap [reserves space](rebuild-beyond-the-cap.md) for the renamed files.
