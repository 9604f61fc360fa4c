# Catch-up and the block store

[catch-up-subscription.md](catch-up-subscription.md) replaced the pacing, peer choice and serving that are described here.

## What proves a block

| option | cost | verdict |
| --- | --- | --- |
| A certificate with every block | 20 to 30 KB and 200 signatures a block, about as much as the payload at 3,000 transfers a second | Rejected. |
| Checkpoints only, fetching an era downward | An era of payloads (256 blocks of up to 640 KiB) must be buffered before any is executed | Rejected: 160 MiB. |
| A certificate and the chain of 140-byte commits up to it, then the blocks in any order | One certificate per 1,024 blocks | Chosen. |

Commits already form a hash chain and name their block, so the chain proves each block before it is requested. Ranges then come from up to 12
peers at once, at most 12 MiB are buffered, and a wrong byte identifies its sender. A peer's claimed height is never a target.

## Blocks or a snapshot

At 3,000 transfers a second one snapshot interval of 1,024 blocks is about half the size of a snapshot of a million accounts. The client takes the
snapshot from three intervals on, or after six failed requests for blocks. It does not trust a single "pruned" answer, which would let one peer make
it discard its history.

## Serving

A first draft served peers in rotation. With 40 flooding peers and responses of 512 KiB at 2 MiB a second, an honest request would wait 10 s, past its
timeout. The server now answers the peer that it served least recently. A returning node spreads its requests over all validators, so it is nearly always first.

## The store is not synced per block

The write-ahead log already holds each payload of the current era and is synced before a vote. The block store therefore writes to the page cache, starts
writeback every 256 KiB, and syncs at checkpoints and before a ledger flush. A second sync per round would have cost 1.2 ms on each of five validators of a core.
Segment indexes are rebuilt from frame headers on demand and at most 16 are kept, so an archive's memory does not grow with its age.

## A snapshot that outlasts its retention

Peers keep a snapshot for two or three intervals, 7 to 10 minutes at 300 validators. The balances of 10 million accounts are 160 MB, and Zipf traffic
changes every chunk in every interval. A slower download started again for ever.

| option | verdict |
| --- | --- |
| Peers keep a snapshot for as long as it is read | Rejected, not built. They must keep every later block too, which the disk cap forbids. A leech can hold the one spare slot with a useless snapshot, and each of 300 peers is read too rarely to notice a slow client. |
| The client stores the later blocks while it downloads | Rejected, not built. It still needs the peers to keep the snapshot. |
| Reuse the chunks whose hashes did not change | Keeps only the addresses, as before. |
| Apply the blocks between two snapshots to the chunks already held | Chosen. Peers keep nothing extra. |

Execution needs all accounts, but a transfer with its certified outcome only adds known amounts to two records. So the blocks can be applied to any subset
of the chunks and in any order, and the archive's downward request already carried the outcomes. The later manifest checks the result, so an error in
this code costs a download and never a wrong balance.

`go test -v -run Outlasts ./internal/catchup` restores 24 MiB of the real ledger over 200 KB/s, in virtual time, from peers that keep a snapshot for at most 112 s.
The first version still lost its chunks twice, for reasons that any slow link has:

| version | time | received |
| --- | ---: | ---: |
| Rolling forward, with fewer requests in transit once the timeout exceeds 2 s | 376 s | 74 MB |
| Small responses do not shorten the timeout during a restore; chunk timeouts count as failures only at the longest timeout (measured together) | 221 s | 43 MB |
| With pacing, which shrinks the first burst of requests | 189 s | 37 MB |

A manifest and a short address chunk had brought the timeout down to 2 s. Twelve requests then expired twice, and 24 failures abandoned the restore.

## A failed sync

Linux marks pages clean after a failed sync, so a restarted node reads blocks that are not on the device. With that in the in-memory file system,
the block store lost blocks that a later sync had reported durable. The log's rewrite of its last batch, untested until then, turned out to be right: its test now fails without it.

The store writes the active segment again from the ledger's durable height, at most 32 MiB per start. Truncating at the failure would cost nothing at start,
but a process can be killed in between. A resumed snapshot restore had the same flaw, and now writes its chunks again.

## Many validators return together

With 51 of 300 validators returning, the live p99 rose 1.8 to 3.8 times on the testbed, against a target of 1.5. **The changes below were measured only on a small
network that does not reproduce that miss.** It has 10 validators and the archive on two cores, 1 million accounts and no tunnel. Two validators, one on each core,
miss 1.65 million transfers and return at 3,000 a second. Other jobs shared the machine.

| candidate | finding |
| --- | --- |
| Signatures of certified blocks | Wrong guess: they are not checked. |
| The returning node's CPU | About 1.3 µs per transfer, and flat: execution 32%, decoding and ids 20%, the index 12%, the block store 7%, TLS 5%. Nothing worth removing. |
| A storm of consensus messages | Not in the simulator, where computation is free. With 20 of 120 validators returning under the hostile mix, two seeds had no burst of units, endorsements or timeouts. |
| Clients at a returning node | They are refused at once, except that they waited in the listener's backlog while the stores opened: 0.8 s here. The port is now closed for that time. Its gain was not measured. |
| Snapshots at one height on all nodes | They also happen while the validators are away. Not changed. |
| The sum of the work | 2 million transfers are 160 MB. By calculation a machine spends 3 s executing them and 3 s in its tunnel, as client and server, and it did so as fast as it could. |
| Leaving catch-up too early | A bug. The client ended on an answer from before its download, 41 blocks behind in a paced test. The core then fetched those payloads one at a time and checked their signatures. It now asks again. |

The work cannot shrink much, but the target allows 60 s for it. A fixed rate would never catch a faster chain, so the client plans an end time instead and derives the rate
from what remains. Pacing cannot reach the start itself (checking the ledger, replay, handshakes) or the current era's units, so those run at nice 10.
`SCHED_IDLE` was not tried: a busy machine would starve the node. An unprivileged process cannot undo either, so it keeps its priority.

Milliseconds: the mean of each second's p50, and the median of each second's p99. One run per row.

| version | away | first 3 s | whole download | voting after | p99 of 60 s against away |
| --- | --- | --- | --- | ---: | --- |
| before | 160, 196 | 176, 263 | 183, 281 | 7.3 s | 299 against 224 |
| before, second run | 152, 199 | 166, 233 | 167, 233 | 5.3 s | 230 against 214 |
| paced, with the repeated request for commits | 154, 195 | 167, 221 | 156, 202 | 26.7 s | 231 against 211 |
| and nice 10 | 149, 175 | 150, 175 | 150, 180 | 20.3 s | 243 against 239 |

The last column hardly moves, because of the readers below and because other jobs cause spikes of the same size. The price is the time until the validators vote,
which gives up the goal of 20 s for large gaps.

Priority by itself showed no gain in a second experiment: one of 7 validators on one core restarts every 4 s. In three concurrent pairs of runs the p99 was 216, 789 and 235 ms
without it, and 266, 216 and 257 ms with it. It stays for the first 3 s above, which is weak evidence. It has a price on a core without idle time:
in a run that other jobs saturated, opening the stores took 14 s and voting 49 s.

**Readers.** In every run above, latency rose by about 15% for 7 to 9 s *after* the validators voted again, while they used 4% of a core. We suspected their index and their syncs.
The profile of a live node showed `ReadBlocks` instead. The testbed's two readers at 50% get nothing while a fifth of the weight is away, and then read the whole backlog at the
API's rate limit of 320,000 entries a second. With those readers at 33% instead, as a diagnosis, the rise was gone and the p99 was 192 ms against 232 while away.
At 300 validators the active 76% reach no 50% either, so the same should happen there on two machines. Neither the scenarios nor the rate limit were changed.

## One slow source

In `attacks` seed 112 at 300 validators, one of two honest validators is a quorum alone, has an uplink of 2 MB/s and keeps the least history. The other started one
snapshot after another and finished none, which breaks P9. There were four causes:

| cause | change |
| --- | --- |
| The heavy validator waits for no confirmation, so its rounds outran its uplink by 1 to 8 s. It pruned each snapshot before an answer had passed the queue. | 2 ms a round for each inactive validator. |
| Each repeated checkpoint request added a copy to that queue. | One copy in 2 s. |
| The quick refusals of peers without the data set the timeout and abandoned each restore, even on a chain that stood still. | The client returns to the last peer that served data. |
| The real outbox gave live messages strict priority, so a lasting backlog would starve every catch-up response. The simulator does not model this queue. | One bulk chunk after each 256 KiB. |

With the pace alone, two of three message schedules passed in 26 and 43 virtual seconds; with all changes, three of four in 25 to 34 s. The other runs were interrupted.
The seed's own schedule passes, but only after 39 eras: answers to 298 attackers first put the heavy validator's uplink 20 s behind
(see the limit on a busy node's answers in [resumption.md](resumption.md)).

The first version of the third change let a hostile peer keep a client on a snapshot that all others had pruned, by sending each chunk just before the timeout: in
`TestTrickledObsoleteSnapshotIsAbandoned`, 8 of 8 clients restored it to the end. The preference now ends when a snapshot over three intervals later is certified.

## Settings of catch-up in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

1. It polls a validator for a certificate and the chain of commits from its own last one, about 1,024 at a time.
2. It requests those blocks in ranges of about 128 KiB from many validators, buffers up to 12 MiB, and executes them in order.
   It checks no transfer signatures, because the certificate covers the result. Nor does a validator that lags within an era, once it holds one.
3. It restores the latest certified snapshot instead if that is more than 3 snapshot intervals ahead, or after 6 failed requests for its next block.
   Each completed restore doubles that distance until the node has caught up. An archive does so only after 64 failed requests.
   Before that, a node that holds later blocks fetches the missing ones downward from them, since each peer may lack another block.
4. At the end of the chain it subscribes to one validator, which pushes each new certificate with its blocks. It still polls the others
   every 0.4 s, and moves the subscription to one that proves a block first. If the pushes fill its link, it only polls for 30 s.

| a peer | result |
| --- | --- |
| sends data that the certificate does not prove, or that the request does not select | It is disconnected with backoff. |
| claims a height that it cannot prove | Nothing: only certificates set the target. |
| lacks the data, or refuses | The request goes to another peer at once. The response may name a later snapshot. |
| is silent or slow | The request goes to another peer after three times the median response time. A late response still counts. |

A restore is abandoned after 24 failed requests in a row, and only once the last peer that served data has failed too, or has been silent for 30 s.
That peer gets no preference once a snapshot over three intervals later is certified.

### Flow control

A credit window of 256 KiB to 4 MiB limits the requested and pushed bytes in transit. It doubles while the median response time stays within 1.5 times its
lowest value plus 10 ms, and halves otherwise. The download therefore takes what the link, the peers and the node's processor can spare, with short queues.
The window does not grow while polls take over 1.5 round trips plus 250 ms. The timeout of a block request is at least three times the response time of a full window, or 3 s if that is less. While the window is full at 256 KiB, the latest response time counts too.
After a failed probe, a validator polls at a fixed interval, however long the responses wait in the link's queue. If it is 2 s behind, it sends the request for its next block to a second peer, if that is 1 s old and a later poll has overtaken it.
Pushes that are in transit when a subscription ends are still verified and used.
A starting node also runs at a lower priority.

A server sends catch-up data after all consensus responses, with fair shares between peers. While validators wait, observers together get at most half.
A quarter of its 512 KiB of unsent responses is a reserve that observers, slower readers and, after 0.4 s, higher priorities cannot take from a validator. A reader is prompt if it acknowledges within 0.1 s, distant within two more round trips, and otherwise slow. Its rate is at most 512 MiB/s divided by the number of validators,
between 0.5 and 64 MiB/s. Blocks that are over 128 behind its latest come last, at 176 MiB/s divided likewise, which spreads the work of validators that return together.
A response is charged its size, 8 KiB, and 256 bytes for each commit and for each block whose index entry is rebuilt. A block that is read only for its commit costs an eighth of its size.

### Returning to live rounds

A node's *lag* is the time from a poll until it has executed the height that the response proves. The limits below are in addition to a typical response time.

| step | live broadcasts | ends when |
| --- | --- | --- |
| Execute certified blocks | paused by its peers | the lag is under 1.5 s, or no peer serves a block after the checkpoint |
| Probe the link, unless the download was fast | paused | padding from 16 peers arrives at twice the rate of the broadcasts |
| Fetch the era's units, with payloads from the subscription | paused | it holds the units or, from a round trip of 150 ms on, lacks at most 48 rounds. If the era ends first, it joins the next at its start. |
| Vote, and keep measuring the lag | resumed | the broadcasts have sufficed for 3 s, and the lag is under 1 s |

Over a round trip above 250 ms the subscription continues in the last step. If the lag reaches 4 s, the validator pauses the broadcasts and starts again.
A lag that follows 3 s without any message is an outage, and no failure. After two failures in a row, or three failed probes, it follows certified blocks in the state `observing`, and serves clients meanwhile.
It probes again after at most 2 minutes, and then every 30 s or sooner. After six failed probes, 1.5 times the rate of the broadcasts suffices; each time that it then cannot keep up, that count doubles. Once a probe passes, it joins at the start of an era, as does any validator whose round trip exceeds 750 ms. It joins within seconds if the chain stops.

Certificates gain late signers after they were pushed. So an observer requests a heavier one every 0.5 s, from its peers in turn, unless its latest has 66%.
A validator that has lost data does so every 0.1 s, for up to 1 s at the end of `catching_up`, to regain the thresholds that it had reported.
A validator does so for up to 20 s after each catch-up, and every 5 s while it only follows the chain.

A node that follows certified blocks takes the evidence in those of the current era, and requests that for every earlier ban.

An observer is current once it holds a certificate at or above the heights that over two-thirds of its connected weight claim, without peers that have not responded for 2 s. It has only four peers, so their heights
must also have risen, unless more than a third of the total weight agrees. Until then it replaces a peer whose height has stayed the same for about 1 s, or that has lacked its start-up quorum for as long while the chain grows. With upstreams, one that is in service suffices. It stops being current at a lag of 4 s.
A validator states in response to a poll whether it is in service. Polls and forwarded transfers prefer those that are.
An observer replaces its oldest connection every minute, or every 10 s while it is not ready.
A restarted validator claims at least the height below which it reports nothing itself. An observer is never current below the height in its own log.

### A snapshot that outlasts its retention

Peers keep a snapshot for two or three intervals and extend that for nobody. A chunk of a superseded snapshot comes with the peer's latest certificate,
and the client then *rolls forward*:

1. It fetches the later manifest and the new addresses.
2. It fetches the blocks between the two snapshots with their outcomes, downward and one request at a time. The later manifest's commit proves them.
3. It adds each transfer's effect to the chunks that it holds, in place, and checks those against the later manifest. It also collects the ids for the replay set.
4. It continues with the missing chunks.

Only short differences are fetched twice, at the first change of snapshot, and neither side needs more disk. A restore finishes on any link that fetches one interval's blocks before peers prune them.
With the least retention that takes twice the chain's data rate: about 0.5 MB/s at 3,000 transfers/s.

- An observer that starts while no block becomes final is current only after it has tried over a third of the weight, about four validators a second.
- A validator that is a quorum alone proposes empty blocks for up to 3 s at a time while every validator's connection has a backlog of over 64 KiB. It does not wait for a slow peer while another keeps up.

- A real block of 2a448cc that has no certificate before a gap looks like a forged one. If no node has its successor, it is kept but never served.
- Another archive fills only gaps below the ledger's height, and only if the operator names it: archives do not discover each other.
- A restore keeps its addresses but fetches the balances again if peers replace the snapshot while the node is stopped, or if it is over three intervals late to roll forward.
