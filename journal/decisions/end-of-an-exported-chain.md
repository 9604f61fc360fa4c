# Where an exported chain ends

**Problem.** An export took the last block that its home knew to be final. But a collector reports a block one network delay before the others learn of it, and serves an early proof before it logs anything.
So the highest export of all survivors could omit final transfers, and nothing kept the standbys of exported homes from going on.

**What one home can know.** Nothing about the end: the other three of four validators may have continued without it. It only knows the blocks that *it* has helped to finalize.
Every proof has a quorum of units that each see a quorum of votes for the block, and their creators keep that support and have logged the payload. Any third of the weight has one of them.
So each home exports up to the highest block with a majority in its own latest unit, and `genesis build` takes an export only if homes with a third of the weight end at it or below it on its branch.
Those homes are retired, so the same third also keeps every later block from a quorum.

| option | verdict |
| --- | --- |
| Refuse a home that has voted beyond its final height | Every survivor of a stall has. No export would remain. |
| Export up to the latest vote | Correct, but the survivors of a stall vote for the competing proposals of backup leaders, and no export covers both. Not built. |
| Export up to the majority block of the latest unit's panorama | It passed the simulation too. But a summit counts a unit's own vote, so the argument above does not cover it. |
| The same with the unit's own vote (chosen) | In 400 simulated stalls of 3 to 7 validators, with exactly a third left, an export was always accepted. |
| Store those blocks in the home | The rest of the chain may finalize another block there, and a retired home still serves reads. They run in a hard-linked copy of the ledger. |
| Speculate them instead of a copy | Speculation stops at 16 blocks and at an unknown snapshot root, and lists no accounts. |
| Tell standbys of the retirement | One that is off or cut off never hears it, and peers of the last release refuse a new message. |

An exported block that was never final does no harm: it extends all final ones, so the new chain is a continuation that the old one could have had. No node proves it, so the seal has the outcomes of the last blocks, under the commit hash in the genesis.
It also has the keys that those blocks sealed, under their seal roots. Starting its own range earlier would not work: homes of one height have different final heights, and must state one root. No commit states the fee, so that root covers the fee of each epoch.

**Standbys.** Only the home that owns a key's lease counts. An export states its era, and the chosen one the last era in which a lease or the set changed; an export from before that does not count.
A stalled chain moves no lease, so standbys and copies stay silent. If the last block ends its era without a certificate, a lost node may hold one, so the third is needed in both eras. An export states both weights: one weight scaled to the lower share was rounded to 0 after a removal.

**Homes without their last vote.** The argument reads a validator's support from its own latest unit. A rebuilt home may lack that unit, and a first home that never signed may be a backup. Both have weight 0 until they sign.
Exporting the support of the whole rebuilt DAG would also be correct, but gains nothing: a rebuild needs over a third of intact homes, and those can export.

**Limits.**

- With over two-thirds of the homes lost, no correct export exists: the lost ones were a quorum. `--accept-risk` then builds without the seal root, so no payment is called expired.
- The same flag is the only way if the remaining third is split over two branches, or over both sides of an uncertified block that moves a lease. Either branch can then be the final one.
- Without a halt, histories and deposit streams lack the exported blocks that have no certificate (`TestKnownIssueHistoryLacksTheLastExportedBlocks`). Their entries need a quorum's proof, which may never have existed and which retired homes cannot sign.
  So [`history --seal` and `blocks --seal`](../bugs/exported-blocks-had-no-history.md) list them against the successor's genesis. The client libraries have no such source of trust.
- A hostile exporter can state a lower block. The argument needs a third of *honest* weight, so every further export adds margin. Statements are not signed by the old keys, which would not stop that.
- A disk image of a home, a false `confirm-moved-home` and an accepted rebuild can sign again, as they can at any time.
