# One budget for the API

## Problem

Four JSON block readers, all under the rate limit, pushed a one-core validator out of consensus. The node had four separate limits: requests per
address, read slots, a time budget for block reads, and another for signature checks. In a profile, 79% of the time was encoding, which none of them covered.
Counted limits had the opposite fault: whoever filled the 512 connections or 1,024 calls first locked everybody else out, health checks included.

## CPU time

| option | verdict |
| --- | --- |
| Charge more requests per block entry | Not built. Every method and codec needs a constant, and many addresses multiply the limit. |
| Wrap encoding in the query budget | Not built. Package connect encodes after the method returns, and gives the codec no context. |
| Low-priority threads | Not built. With one `GOMAXPROCS`, a descheduled thread keeps the processor that the loop needs. |
| Steps | Chosen. A call holds a slot from the arrival of its message until its first write or wait, and pays the elapsed time. A new method is covered without a line of code. |

Steps need every wait to be marked. All waits of the payment service go through one function, `notify.WaitUntil`, so that took one change.
A request is buffered whole before its step. That also closed a hole that reading connect's source showed: an idle stream held a pooled buffer as large as an earlier message.

Plain fair queuing starves a light client. A block follower pauses after each short step, a heavy reader then takes the slot, and the follower waits for that
reader's debt. So a client below the others' usage may overdraw the bucket by 100 ms. In `TestLightClientKeepsItsRateBesideManyHeavyOnes`, the follower gets 28% of its
demand without that rule and 84% with it. The test's first bound, 88%, was a guess and is now 80%.

## Counted resources

Connections, calls, request bytes and response bytes are four instances of one evicting pool. A fixed cap per address was rejected, because all clients of a reverse proxy have one address.
Evicting from the largest client was rejected too: beside 600 addresses with one idle connection each, the largest client is the honest one with two streams.

Evicting the longest idle connection was **wrong for a client that reconnects**. With 600 connections for 512 slots, each newcomer evicted one that then returned, so all 600 were replaced every 2 s.
The 10 s header timeout did the same more slowly. Now a client above its share loses its newest idle connection, and the timeout is 2 min.
Connections to five validators in 20 s: 9,733 before the pool, 30,000 with the first rule, 7,321 now. With an address for each connection the cycle remains.

## Measurements

`scenarios/api-load.yaml`: 3,000 transfers/s on 10 validators, 5 of which get 16 JSON readers, 600 idle connections and 200 unread streams.
Each cell is other clients' p50 / p99 in ms, from one run.

| build | where | without load | with load | peak MiB |
| --- | --- | --- | --- | ---: |
| before (31041bc) | one machine, `GOMAXPROCS=1`, 40 s | 102 / 151 | 696 / 3,565 | 180 |
| steps and pools (a5870fc) | the same | 101 / 134 | 108 / 225 | 87 |
| steps and pools | a one-core machine each, 120 s | 112 / 151 | 129 / 270 | 102 |
| and the descriptor table below | the same | 120 / 164 | 139 / 246 | 108 |
| and d76dad7 (at 90a5f9c) | the same | 121 / 161 | 124 / 174 | 95 |

The first version gave readers 15% in pages of 2,048 entries, and missed the target of +25%. On the real machines its p99 peaked every other second, with the reconnections.
d76dad7 changed three things at once, so their gains are not separated: readers get 3.75% while blocks carry transfers, pages have 512 entries, and the eviction rule above.
Together they bring the rise of the p99 from 50 to 79% down to 8%.
The price is the readers' throughput on a busy validator: 2,848 pages in 20 s before the budget, 697 with 15%, and 346 pages of a quarter of the size now.

With an address for each expensive client, from a process of their own, on one machine:

| build | without load | with load | peak MiB |
| --- | --- | --- | ---: |
| a5870fc | 100 / 133 | 102 / 171 | 97 |
| d76dad7 | 117 / 161 and 111 / 149 | 120 / 263 and 119 / 177 | 130 |

That machine had a load average of 20 to 210 on 32 cores, and the p99 without load ranged from 133 to 745 ms over all runs. These rows show that nothing collapses, and no more.
In the testbed itself the expensive and the measured clients share a process. When 4,000 of them connect at once, its send lag reaches a p99 of 80 to 500 ms, and
`api-load-addresses.yaml` reports a p99 of 520 to 1,150 ms, nearly all from its first second.

Two guesses about that first second:

- Linux blocks every `open` and `accept` of a process while it doubles the descriptor table. Opening 1,000 descriptors took 58 to 67 ms, with single waits of 36 to 40 ms, and under 0.5 ms
  after growing the table first. The node now does that at start. The scenario's noise hid any gain, and the generator's lag stayed.
- `IP_BIND_ADDRESS_NO_PORT` in the generator changed nothing, and was dropped.

## Cost on the payment path

CPU time of client and server together, in one process with `GOMAXPROCS=1` and a backend that responds at once; three alternating runs of 10,000.

| exchange | before, µs | after, µs |
| --- | --- | --- |
| 10 transfers, 3 KB of results | 97 to 104 | 110 to 123 |
| 10 transfers, 25 KB, as with a summit proof | 200 to 236 | 190 to 199 |
| `GetStatus` | 140 to 183 | 164 to 176 |

A small exchange costs about 18 µs more, or 0.02% of a core at ten a second. A profile attributes 1 µs of that to the handler, and most of the rest to system calls, for a reason that we did not find.
The large one took three socket writes, because the 5-byte prefix split it in the 4 KiB buffer of `net/http` and the client allowed frames of 16 KiB. Joining the prefix made that two, and a larger frame one.

## Readiness

The replica's state cannot report two faults. If its disk hangs it does not run, so the status query now judges that itself. Behind a growing queue it sees a healthy chain, only an old one, and units carry no time.
The one bound on that age is a round trip: the time from an own unit until a received unit cites it. In `TestValidatorWithOldMessagesIsNotReady` the replica still says `voting` when that time passes 10 s.
Such a node reports `catching_up`, but its pool still accepts transfers.

## The proof format as a specification

`examples/node/proof.js` was written from docs/api.md without reading the Go proof code. It accepted the three vectors and both live proof kinds at its first run, and rejects 5,844 mutations of the vectors.
The page lacked the JSON types of the fields, the location of the parameters in the genesis, and the checks that remain after a proof is valid.
Mutations break signatures, so they do not exercise the rules that only a correctly signed but invalid proof would reach, apart from the quorum.

## Settings of the API in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

All API work, encoding included, shares the budget `api.cpu_percent`. It counts elapsed time, so clients get less while consensus needs the processor. With the default,
block and history readers get 4% to 15% of a validator's processors, by the chain's rate, and payments have at least 15%. api.md lists the classes and the limits on memory.
Received data that leads to no served call, such as HTTP/2 control frames and refused or canceled requests, has a further fifth of that budget, at most 0.4 processors. Beyond it the node delays its reads, least for the address that has used least.
Unused `api.cpu_percent` then pays for the start of each connection and for each call within the rate limit, and the payments' share pays for their bodies.

| listener | connections | new connections a second | closed when idle for | when it is full |
| --- | --- | --- | --- | --- |
| API | `api.max_connections` | 4,096; 100 TLS handshakes per processor, first for the address with the fewest | 2 min | evicts from an address with over an eighth, or else the longest idle |
| metrics | 64 | 4,096 | 10 s before the first request, then 100 s | the same |
| peers | 256 unauthenticated, and one more per validator | see below | | evicts the oldest unauthenticated one |

| Limit | Value |
| --- | --- |
| one request message | 3 MiB, within 10 s |
| each 64 KiB of a response | 10 s |
| calls and stream messages | 5,000 a second per client address and class |
| open connections, open calls | 512, 1,024 |
| refused or evicted calls with unread responses | 1,024, and then the connection is closed |
| open requests, and unread responses, above 16 KiB each | 16 MiB, 24 MiB |
| transfers without a result | 32,768 per stream. Further ones get `unknown` with `overloaded`. |
| resends of a transfer that another call waits for | The same, once 28,672 transfers of all calls have no result and an address has used half of what others leave of 4,096 more (at least 16). |

| Class | Calls | Share |
| --- | --- | --- |
| `payment` | submissions | what the others leave: 30 to 100% |
| `status` | `GetStatus`, health checks | up to 10% |
| `query` | `Get` methods, `FindAccounts`, `LookupTransfer`, `ListPeers`, `RequestFunds`, the status page | up to 30% |
| `bulk` | everything else | up to 30%; on a validator whose blocks carry transfers, 10 µs per transfer and at least 7.5% |

At a limit, the node evicts first from an address that holds over an eighth, then idle connections, then from the lowest class that holds over an eighth.
Calls that have not started go first, and addresses with up to 2 connections or 4 calls last. An evicted call gets `resource_exhausted`, or a reset if its response is blocked.
