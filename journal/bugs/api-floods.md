# Floods of refused calls and HTTP/2 control frames

An independent tester of the clients (a model) found the first three symptoms. The others appeared when the developer repeated the floods from many addresses.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| 8.6 MB of empty calls took a validator to 1.8 GiB. | Handlers waited for the pools' mutexes, which no limit counted, and outlived their connections. | Reads are paced, so handlers start at a bounded rate. A counter bounds all handlers. The scan for a victim uses no map. | `TestHandlersThatOutliveTheirCallsAreBounded` |
| Other addresses waited up to 178 s after the burst. | The error response of a refused or canceled call was charged to its class without a slot. | Only a task that has had a step is charged to its class. | `TestTasksWithoutAStepLeaveNoDeficit` |
| Control frames stopped a validator from voting. | No budget covered them. | Each frame and TLS record is charged before `net/http` gets it. A call that gets a step moves its part to its class. | `TestFloodsArePacedAndAnotherAddressIsServed`, `TestServedCallsDoNotUseTheReadBudget` |
| With 100 addresses that reconnect, no TLS handshake completed. | A `rate.Limiter` keeps the tokens of a canceled wait if another follows it. | Handshakes use the scheduler. | `TestCanceledHandshakesLeaveNoDeficit` |
| A flood from 50 addresses evicted payments that waited for finality. | No address was above its share, so the oldest call went first. | Calls without a step go first, and addresses with few leases last. | `TestFloodFromManyClientsEvictsItsOwnLeases` |
| An earlier client waited 40 s for 400 new addresses, in a unit test. | Each new address had 10 ms of credit. | New addresses share 80 ms. | `TestManyNewClientsDoNotStarveAnEarlierOne` |

`OPTIONS *`, to which `net/http` responded outside every limit, now reaches the handler.

## Design

`quota.Listener` terminates TLS, and `net/http` sees unencrypted HTTP/2. Below TLS only bytes are visible, and a record of 16 KiB can be one upload frame or a thousand requests.
Charging the time between reads was rejected: it includes the time for which the reader waits for a processor.

The two new steps of eviction apply only while their leases are the majority. Otherwise the calls of an honest client would evict each other in a pool that others hold.

## Measurements

One validator of four, two processors, on a machine with a load average of 30 to 100. Another address calls `GetStatus` and `Submit` on new connections during each flood.

| Flood | Peak MiB | Longest call, plain / TLS |
| --- | ---: | --- |
| The tester's, 1 s after its end | 44 | 0.0 s |
| 250 calls per connection, 1 address | 82 | 0.2 / 0.2 s |
| The same, 400 or 2,000 addresses | 124 | 1.6 / 3.2 s |
| Pings, 1 to 2,000 addresses (0.4 to 0.5 processors in all) | 124 | 0.2 / 1.0 s |
| Unread responses with 12 KiB of headers | 180 | not measured |

**Cost.** An HTTP/2 call is charged 132 µs instead of 60, because a flood of served calls took 1.9 processors on a budget of 1. While the whole budget is exhausted, that lowers the highest rate of small unary calls by about 40%; streams are unaffected.
The budget for reads is in addition to `api.cpu_percent`. A client that causes thousands of refusals a second is slowed on all its connections.

**What remains.** Shares are per address. Beside 400 addresses, a client that polled `GetStatus` above its share got `resource_exhausted` for some calls.
Beside 1,000 addresses that each reconnect four times a second, most TLS connections of a client that did the same were evicted before their handshake: the node cannot tell them apart.
Over 4,096 connections a second wait in the kernel's queue, which does not distinguish addresses.
At 20,000 a second, new clients wait 2 to 5 s and some time out, while open connections are served (`TestKnownIssueConnectionFloodDelaysNewConnections`).
A trial build closed that address's connections directly after `accept`, without pacing. The delay disappeared, but the node used 0.71 processors instead of 0.46, at 31 µs per connection.
That cost grows with the flood and no budget covers it, so it would let one address stop a one-core validator from voting. It was dropped.

A second trial build attached a socket filter to the listener, with which the kernel dropped for 10 s the SYNs of an address that had made 768 connections in 250 ms. Each row is one run of 12,000 connections a second on loopback, with 40 calls per client.

| build, flooding addresses | median call of another address | of a flooding address |
| --- | --- | --- |
| unchanged, 1 | 999 ms; 1 timed out | 999 ms; 1 timed out |
| filter, 1 | 1 ms | 38 timed out |
| filter, 200 | 999 ms | 998 ms |

Behind the documented proxies all clients have one address, so the filter would turn their delay into an outage, and a flood avoids it with more addresses. It was dropped.

## Regressions of the read budget

An independent tester of the API (a model) found these. The first three came with the read budget.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| 600 connections a second from 4,000 addresses blocked payments and `status`. | Every read waited for its address's share of the read budget, 50 µs a second. | While that budget is exhausted, the budget for calls pays an allowance: 500 µs per connection, renewed by each call within the rate limit, and 8 ns per byte while a payment is open. | `TestFloodFromManyAddressesDoesNotDelayLargePayments` |
| 2,500 `GetStatus` a second blocked `Submit` of the same address. | Calls that expired in the queue never returned their read cost. | The same allowance. | `TestStatusLoadWithinTheRateLimitDoesNotBlockPayments` |
| Of 700 `GetStatus` a second, 25% succeeded. | The higher charge came from the small budget of class `status`. | The unused whole budget pays the difference. | The same |
| Closed connections filled the pool and used the budgets for reads and handshakes. | A reader that waits cannot see a disconnect. | It polls its socket every 100 ms. | `TestDisconnectEndsTheWaitForTheScheduler` |
| Chunks of 1 byte took 1.15 processors. | They were charged as body bytes. | Each line of an HTTP/1.1 body costs 60 ns. The node now uses 0.40 in all. | `TestTinyChunksArePaced` |

The allowance takes tokens only while the whole budget has half its burst, so it leaves no deficit. A connection that has carried a payment otherwise waits for it in the queue of payments.
An allowance outside every budget was rejected: 4,096 connections a second would take up to two processors.

**Cost.** A flood can use the unused part of `api.cpu_percent`, as served calls could. The tester's burst of empty calls peaks at 81 MiB instead of 44.
A client that half-closes its connection is disconnected if its read waits for 100 ms.
700 `GetStatus` a second is close to the capacity of two processors: all succeed on an idle machine, as before the read budget, and 70% did in one run beside other tests.

**What remains.** Before its first request, a new address looks like each address of a flood, so no order of service can prefer it.
At 2,800 connections a second with 14.5 KB each, 1 of 9 calls was reset, and at 4,000 a second 4 of 9 (`TestKnownIssueFloodBeyondBothBudgetsDelaysNewConnections`).
Without a read budget, a similar flood was harmless on a machine with free cores. The budget stays, because without it one address could stop a validator from voting.
With 400 TLS handshakes a second from 1,000 addresses that disconnect, 10 of 10 commands now succeed. With 4,000 addresses 3 do, and with connections that stay open 2 (`TestKnownIssueHandshakeFloodDelaysNewClients`).
