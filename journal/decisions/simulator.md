# The simulator and what it found

## What to simulate

| option | verdict |
| --- | --- |
| The consensus core alone, with a model of storage | Rejected. Most of the bugs below are between the core, the log, the block store and catch-up. |
| Real processes with a patched clock | Rejected. Not reproducible, and seconds for each run. |
| The whole replica, with a fake signer and application | Chosen. A random run costs about 40 ms. |

The profile of a random run is flat: the largest leaf, `memmove`, has 6%, and allocation 18% in all. We did not optimize it.
Eras of 4 to 24 rounds and snapshots every 4 to 16 blocks put era changes, pruning and restores into every run. That is harsher than the defaults of 256 and 1,024.

## Bugs

Fault-free networks worked on the first run. Each bug below needed a fault.

| symptom | cause | fix |
| --- | --- | --- |
| After a power loss the store ended below the reported height (97 of the first 242 seeds). | The store is not synced before a report, and the log's blocks were executed again only after the start-up query. | `Open` executes them. |
| Heights at high thresholds fell after a restart. | A restart that went straight to catch-up dropped the old era's latches. | Each sync logs the final heights. |
| A validator stayed in `catching_up` for ever after a kill. | It executed a block on a summit that included its own unsynced unit. The crash lost the unit and kept the block. It showed where one validator held a quorum, but any summit that needs the own unit is exposed. | Detection waits until the own unit is durable. |
| No block became final for 12 rounds. | A heavy leader waited half its timeout for a majority although every unit had arrived. After a restart its timeout was twice that of the others, so a backup leader proposed a sibling each round. | It waits only while units are missing. |
| No block became final for 10 s with a bare quorum (2 of 100,000 seeds). | One needed validator had a long delay estimate, and waited out its own timeouts after all others had stalled. | It joins once more than a third has witnessed the round. |
| In full mode a validator whose messages had been lost stayed silent for the rest of the era. | It asked for a window certificate for a unit that no peer held. | The request comes with the unit. |
| The status gave the new era with the old era's round. | During catch-up the two came from different components. | The round is 0 until the core is in that era. |
| A returning node restored one snapshot after another and finished none. | It learned of snapshots only from checkpoints, and an honest "unavailable" doubled its wait up to 3.2 s. | A peer that lacks data sends its latest certificate, and that wait is constant. |
| A halted network could not bring back the validator that it needed. | Peers pruned below their first snapshot before any checkpoint named it. | Pruning stops at the checkpoint's snapshot. |
| An observer stopped following. | Its queued blocks were pruned, and it asked for no commits while the queue was not empty. | Requests for pruned blocks get the certificate too. |
| A node never tried the blocks, which all peers held. | Each new snapshot looked cheaper, and was replaced before it was complete. | The distance between attempts doubles. |
| A node never tried a snapshot. | Later blocks arrived and reset the failure count while the next block was pruned. | Only requests for the next block count. |

Two seeds of 20,000 failed because a single slow peer held a snapshot that lived for less than its download. The ledger keeps a snapshot that is being
read for one more interval, and the test application did not; it now does. A snapshot that takes longer than that to download, with the blocks pruned, could not be restored
until restores [rolled forward](catch-up.md#a-snapshot-that-outlasts-its-retention).

With a bare quorum a summit needs six or seven levels, and a pipelined round adds one. So a heal that leaves a third of the weight sitting out takes 7 to 10 rounds
to the next final block, at the limit of the promise. Full rounds would halve the count and take longer in time at 300 validators, so we left it.

## Planted bugs showed a gap

With the `faults` suite, 10,000 seeds found neither "count units instead of senders" nor "skip V3". Crashes and clean partitions almost never orphan
a block that has a quorum of votes. The `scramble` suite stalls random links for about a leader timeout, and found the second bug within 40 seeds.

The first still survived 10,000 seeds of 5 validators. A leader cites four of five, so it sees a majority for any block that a quorum voted for.
With four validators it can cite two of the three voters, which is no majority, and the bug showed. Sizes of 3f + 1 are the sharp ones for equal weights.

The planted bugs are text replacements in a build overlay. Build tags or hooks would have put wrong code into the production files.
