# Blocks whose verdict an earlier build left to chance

## Problem

Up to ec101492, a block with a transfer from the [key -B](../bugs/negative-base-point.md) was void or valid depending on the processor and the pool. So a home can hold three kinds of such a block:

1. Void, and a quorum signed that result. It must replay as void for good, although its signatures are valid.
2. Void or valid in a split without a quorum. All validators must reach one result.
3. Valid, while a quorum signed it as void. The node has halted, and must take the quorum's result.

## Options

| Option | Verdict |
| --- | --- |
| Reproduce the old verdict under rules version 2 | Impossible: it was no function of the block. |
| Keep every stored result | Serves 1, but a split never ends. |
| Execute every block above the certificate file again | Serves 2. After a kill, the certificate of a reported void block can be only in the log. In the simulator, all four validators then retracted it. In case 3, the node halts again at every start, even without its ledger. |
| Let a certified commit void any block | Not needed, and it would hide a quorum's error in rules version 3. |
| **Stop the replay at such a block, and decide it once the log is open** | Chosen. |

A block is *ambiguous* if its rules version is 1 or 2 and it has a transfer from -B. A certified commit without outcomes makes it void.
The replay keeps its stored result if the store has a certificate at or above it, or if the log shows that a quorum signed the node's commit hash. Otherwise the node deletes it and its successors, none of which it has reported.
Catch-up then brings the certified commit, or consensus executes the block as valid.

## What remains

- A ledger that became durable above the wrong result, at a snapshot height, must be removed by hand. The status or the error names that.
- While a quorum runs an earlier build, it can void a block that an upgraded validator executes as valid. That validator halts, and catches up after a restart in a later era. Rules version 3 ends this.
- In a split, each half attests its own commit hash. With two validators of four, that gives proofs of 16%, below the weight that computed a wrong result.
