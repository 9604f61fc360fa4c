# The anchor of a node

## Problem

A threshold above a third holds only from an anchor ([threat model](../../docs/threat-model.md#changes-of-the-validator-set)). Nodes had none, and [overstated theirs](../bugs/thresholds-after-a-change.md).
The same heights also decide when a node releases results and blocks to verifying clients, whose anchors can be later than the genesis.

## Options

Only the last was built. The others fail by argument.

| Option | Result |
|---|---|
| Refer each block to its own set, and cap only earlier blocks | It corrects the reported case. But 34% can fork a last block, and the blocks after it then conflict at 66% with about half of each new set Byzantine. |
| Cap the reported number, and release results as before | A request for 60% would get `final` with 41%. A caller that reads only the status stays wrong. |
| Cap everything from the genesis | One light change would end a high threshold for good, also for clients with a later anchor. |
| Advance the node's anchor after some time | Both sides of a fork would do so. An anchor is worth something only because it comes from outside. |
| Lift the cap for requests with `with_path` | It would keep anchored clients of 0.5.0 working. But `ReadBlocks` has no such field, and a caller can request a path without verifying the chain. |
| An anchor in each request | A verifying client applies its own limit anyway, so the node needs one bit and not a table of heights per anchor. |
| **A configured anchor, and a header for verifying clients** | The default is safe for a caller that trusts the node. Verifying clients behave as before. A caller that sends the header falsely misleads only itself. |

The header does not lift the limit of the node's own threshold, because no proof of the caller checks that one.

## Where the limit is applied

The replica and its log keep the heights of each signing set. They decide which certificates a node logs and fetches, and a later anchor needs them. The payments service derives the reported heights.

A limited threshold needs its last certified height before the transition, which later certificates remove from the log. Keeping those certificates would add up to 33 of them, of up to 33 KB each, to every new log, and would depend on the anchor.
The block store prunes them. So the epoch store keeps the heights alone, for each ended epoch. A start [derives a damaged or missing file](../bugs/upgrade-retracted-thresholds.md) from the block store, which also [keeps the certificates](../bugs/light-change-removed-proofs.md) as long as their blocks.
