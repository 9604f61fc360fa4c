# The split of an archive hid the proofs of high thresholds

**Found by** an independent test of the operator's tools. A transfer from an outage of one validator reached 66% only 1,000 blocks later. After a split between those heights, `lookup`, `proof` and `blocks` at 60% failed as pruned, although the two archives held every block.

**Cause.** The client took a certificate and the commits that lead to it from one node. The lower archive may keep less than its margin of 2,048 blocks, if it restores a snapshot after its range.

**Fix.** If a node has the block but not the blocks up to its proof, the Go client proves a later block at any node, and follows the hashes down across the archives.
Filling the margin was not chosen: an outage can be longer than any margin, and archives that are split already would stay as they are.

**Cost.** One request per node for each 1,024 blocks up to the next range, and the headers down from there. The TypeScript client follows no distant proof, within one archive or across two.

**Test.** `TestProofOfAnOutageContinuesAcrossArchivesOfRanges`, also with a missing block and a forged commit.
