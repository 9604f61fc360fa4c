# A client that trusts no node

## Problem

Any entry node may drop a transfer, refuse it, stall or answer "final" falsely. One client must still carry 15,000 transfers/s through 300 nodes,
and p99 includes every retry. All figures are from a 32-core AMD EPYC Zen 5 VM that other jobs kept at a load average of 15 to 85.

## Proofs

| Option | Verdict |
| --- | --- |
| Matching answers from more than a third of the weight | About 100 nodes per transfer. Not built. |
| A certificate with each result | About 200 signatures per transfer. Not built. |
| A standing certificate stream from a few nodes | Costs while idle, and the few nodes decide the latency. The API has it; the client does not use it. |
| A Merkle path with each result, one certificate query per block | Chosen. |

A "final" answer is only a claim. It does not stop the hedge timer, so a node that names a height far ahead costs one hedge, like one that drops the transfer.
A certificate exists one round after finality, first at the leader that collects it, so results name that leader and the client asks it too.

**Wrong guess:** a proof would cost one round of 25 ms on an idle devnet. It cost 202 ms (p50 310 ms against 108 ms). The leader that held the new certificate
saw nothing left to order and waited `idle_round` before it sent the confirmations on. Without that wait the figures were 94 and 64 ms, and in a later run with the leader hint
88 and 72 ms (`go test ./internal/rpc -run '^$' -bench Interfaces/submit -benchtime 30x`; the first run had 15 samples). The hint's gain on four validators is within the noise.

## The genesis

The fixed command lines have only `--node`. Trust on first use was rejected: the first node could supply its own validators and prove a payment that the
real network never saw. The commands take a pinned genesis, which a devnet has beside its keys, and otherwise accept the genesis of a loopback node only.

## Hedging

- **Per sender, not per transfer.** A node forwards nonce n + 1 only if it has n, so a single hedged transfer would wait at its new node.
- **Blame needs a comparison.** A node that drops transfers still answers "final" once another node has forwarded them, so its answers look honest. It is avoided if a later
  transfer overtook its own and the hedge then succeeded promptly. A stall of the whole network blames nobody.
- **`stale_nonce` needs three nodes,** because a caller who believes it may sign the payment again. That was wrong: see [refusals.md](refusals.md).

With 300 mock nodes that answer in 0.5 s, for 30 s (`BenchmarkHedging` of c0ae835; [entry-nodes.md](entry-nodes.md) has its successor):

| Load | Faulty nodes | p50 | p99 | p99.9 | Copies per transfer |
| --- | --- | --- | --- | --- | --- |
| 3,000/s | none | 501 ms | 600 ms | 605 ms | 1.000 |
| 3,000/s | 20 silent, 20 that take 3 s | 503 ms | 1,253 ms | 1,989 ms | 1.014 |
| 15,000/s | the same | 507 ms | 652 ms | 1,472 ms | 1.010 |

About 1% of these short runs is hedged while the client learns the faulty nodes, so p99 falls on either side of the hedge: an earlier run of the second row gave 748 ms.

## Failures found by the testbed

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| p99 6.9 s with one of 7 nodes paused and 9% replays, double spends, nonce gaps and bad signatures | Each irregular transfer moved its whole sender, which drained the hedge budget and blamed healthy nodes. A valid transfer inherited the backoff of a nonce gap. | A used or contested nonce gets its own route, the backoff belongs to the transfer, and retries leave half the budget to hedges. | p99 309 ms, in a run of half the length |
| In a stall with about 50,000 open senders, the client sent 47% of its schedule | Every late sender polled with its own timer, under one mutex. | One queue and one timer. | 100% |
| In that stall, refusals took 12 s at p50 | The server stopped reading a stream with 32,768 open transfers. | It refuses further ones as `overloaded`. | 16 ms |
| With 30% of the nodes refusing, a stall of 1.5 s was followed by 6 s of slow results | The stall marked the healthy nodes late for 8 s, and the refusing ones were avoided for less. | A node that was only late ranks first among the avoided. | p99 1.5 s instead of 3.3 s |
| In `dense`, the 1,176 transfers of one block stayed unproved for 14 s | A certificate took over 0.9 s, so a hedge canceled the oldest of four calls. Its error started another call, which canceled the next, through all 300 nodes. The last four were the avoided ones: exposed bombers, which never answer. | A canceled call starts no other. | 6 calls instead of 50 in the test |
