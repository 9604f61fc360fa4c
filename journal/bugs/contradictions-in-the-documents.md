# The documents contradicted each other

**Found by** a reviewer (a model) that listed every promise with its source. Seventeen pairs of statements disagreed.

**Cause.** Facts that two pages state were changed on one of them. Each pair was compared with the code; no test covers the wording.

**Fix.** Bug fixes ended four: blocks that a rebuild replaced, the assumption about undetectable rollbacks, results in `catching_up`, and the rebuild of a damaged ledger.
In eight, only the wording was wrong: default thresholds, `invalid_transfer`, the limit of a stream, halting and stopping, payloads of forks, format versions, the code for a pruned height, and the order of trusted genesis files.

**Not fixed.** For these statements to hold without a condition, the system would have to change:

| statement | exception | it would take |
| --- | --- | --- |
| A client's threshold counts equivocating weight. | It counts all Byzantine weight. | Proofs that let a client validate the units. |
| An accepted transfer becomes final. | One behind a missing nonce expires. | Refusing such transfers. |
| Every stored block has a certificate. | Blocks before a gap whose start all validators have pruned. | A stored certificate for every block. |
| Disk use stays under the cap. | The ledger, its snapshots and later blocks are kept above it. | Stopping the node at the cap. |
| A fifth of a core and 16 Mbit/s suffice. | 15,000 transfers a second take up to 1 core and 32 Mbit/s. | Less work per transfer. |

**Transfers behind a gap** (`TestKnownIssueAcceptedTransferExpiresBehindANonceGap`). No fix keeps the documented API. Take two executions in which a node gets nonce 1: in one, nonce 0 reaches another node later, and in the other it is never signed.
The node cannot tell them apart. In the second the transfer cannot become final, so the promise needs a refusal in both, which breaks senders that use several entry nodes or concurrent requests.
Keeping such transfers for good would let one sender fill the bounded capacity for good. It would also make refusals wrong: after a loss of data, a node relies on peers dropping its forwards within 1,024 blocks.

**The disk cap** (`TestKnownIssueRetainedDataExceedsTheDiskCap`). Clients decide how large the ledger grows, up to 24 GB, and a node cannot refuse a final block. At the cap it can only exceed it or stop.
The retained data is the same on all validators, so anyone who creates accounts could stop those with equal caps together. Pruning the blocks after the served snapshots would only postpone that,
and a node that is days behind could then catch up from nobody.
