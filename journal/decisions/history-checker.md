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
