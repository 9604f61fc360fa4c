# What the testbed records, and what the checker can conclude

Every transfer of a run is checked, and the records of 62 machines must fit in a few dozen MiB.

| option | cost | decision |
| --- | --- | --- |
| Each node writes its whole order | 145 bytes per transfer and node: 40 GB for 5 minutes at 300 nodes | rejected |
| Compare the last commit hash only | nothing, but nodes end at different heights, and a mismatch has no height | rejected |
| One full order from the archive, and 8 bytes of each commit hash from every node and reader | 6.2 bytes per transfer for the order and the client's results together | chosen |

Every field of a transfer but its nonce follows from the seed and its index, and the amount encodes the index. The archive's host verifies each
signature, compares each field, and stores the index. A transfer that matches no index is stored whole and is a violation. The checker rebuilds the
ids, the outcome roots and the hash chain from the indexes, so equal digests imply equal transfers and outcomes. It executes the order with its own
ledger, which shares no code with the node's.

Measured with 4 validators at 15,000 transfers/s for 27 s, on 6 cores of a shared 32-core AMD EPYC Zen 5 VM: the record has 2.5 MB for 405,000
transfers. The load generator, the readers and the monitors together used 1.8 cores with `crypto/ed25519` and a cache of derived keys, and 1.0 core
signing from the seed and the stored address with no cache.

## Limits

- Balances are compared for the 10 busiest senders and payees on each validator and the 1,000 busiest on the archive. For the other accounts,
  the evidence is every outcome and the agreement of all nodes on the snapshot roots.
- A node's state is polled once per second, and around the end of a fault every 50 ms (300 ms at 300 validators). `rounds_to_resume` and `catch_up_ms` include that delay.
- P5 and P6 are checked through the nodes' own count of stored forks. The simulator checks them on the DAG.

## Wrong guesses

- The time to resume after a power loss was first measured from the last poll before it. Blocks that had become final since that poll then counted
  as a resumption: one run showed 55 ms and 21 rounds for a true 538 ms and 4 rounds. The baseline now includes each node's first status after its return.
- Reading 20 accounts in a row looked free. A node with a threshold of 50% holds each answer for several rounds, and at 300 validators the
  other machines had stopped before it finished. The reads are now concurrent.
- The first test of whether a threshold is reachable used only the summit bound. The cap `q - W/3` is tighter: 50% needs 84% of the weight.
- Fast polls first lasted for a minute after each fault whenever a node's height had not changed. In a partition run at 300 validators that made
  5,000 status calls per second during the next stall, on the cores being measured. They now end when the node first advances.

## Settings of the checker in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| promise | requirement |
| --- | --- |
| P1 | Every result `final` is in the order with the same height, index and outcome. |
| P2, P3 | Every honest node and reader has the same commit at each height, and reaches the end of the order. No status, `ReadBlocks` or `GetAccount` is behind an earlier one of that node, unless it is marked as stale after a loss of data. No look-up, proof, history or resend denies a transfer that the node has served and still holds. |
| P4 | Every result and block has the requested threshold, and readers advance at each threshold that the honest weight can reach. |
| P5, P6 | Every honest node has exactly one evidence record per equivocator, and stores at most `window` forks of it per validator. |
| P7 | No node has evidence against an honest key. |
| P8 | A side without a quorum stops within 4 s and stops accepting transfers within 20 s. A block is final within 10 rounds of the return of a quorum, after any fault. |
| P9 | Every returning node catches up and votes; after a lost disk, once it has a new lease. A further fault excuses it only within its first minute with a quorum. Every validator votes in the second half of the run. On a link below both 16 Mbit/s and 2.5 times the validators' median traffic, it must instead serve clients without interruption. |
| P10 | Disk use stays under the cap, the data that a node never prunes included. Under `limit`, resident memory stays under `memory_cap` (256 MiB). |
| P11 | Every valid transfer is final once, inside its window, with the right outcome and fee. The order has no other transfer, and the reported balances and entry counts match. One client repeats a payment from new wallets, if an account is otherwise unused; those reported as applied add up to what arrived. |
