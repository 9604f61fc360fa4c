# One lying node made reads fail that an honest node could prove

**Found by** the project's maintainers (models) for `account`, after [balances got a proof](../decisions/balances-without-a-proof.md). The other rows came from checking every read for the same mistake.
The first three repeat on a devnet, with the archive listed once directly and once behind a proxy that modifies responses.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `account` with a pinned genesis failed for 6 of 10 kinds of fault. | Two nodes had to agree before the proof started. | The client proves the highest of three reports. It starts again without a node whose state is disproved or whose height has no proof. | `TestOneHonestNodeOfTwoProvesABalance`, `TestOneHonestNodeOfTwoProvesHistoryTotals` |
| `history` timed out beside an archive that reported height 1. | A range without entries needed two archives. | Proved blocks supply the range between the two pages' ends. | `TestOneArchiveOfTwoCannotLowerTheEndOfAHistory`, `TestBlocksSupplyTheEntriesThatTheLongerPageOmits` |
| `transfer` signed nothing beside a node with a false nonce. | A tie was an error. | After 5 s of ties, the proved account decides. | `TestProofResolvesATieOfNonces` |
| One node could hide all evidence (in a test only). | The first response was the result. | The lists of three nodes are merged. | `TestOneNodeCannotHideEvidence` |

Those three pass on the devnet. Two older tests expected the failure. They now expect it of `Inspector.GetAccount` only, and the right state of `Client.GetAccount`.

**Cost.** A proved balance and the evidence wait for three nodes, so a silent one adds up to 2 s. A false height adds 4 s to a balance and 2 s to a last page. With two archives, a last page usually reads a block or two.

**Rejected.** Taking a lower report when a proof is slow would let a lying node's old state win against a loaded honest node.
So if a node proves a height that no other listed node reaches, and withholds its blocks, the read fails: the others' state is then known to be old.
Without a pinned genesis, two nodes that contradict each other still give an error, since either could invent a genesis.
