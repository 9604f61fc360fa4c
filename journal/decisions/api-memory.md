# Memory that no API limit counted

Independent testers of the API and of field conditions (models) found both cases.

**Unread small HTTP/2 responses** took a validator to 790 MiB. `net/http` buffers a small response and writes it after the handler has returned, when the call's lease was already released.
The handler now flushes before it returns. Refused and evicted calls, which have no such lease, hold one of a second pool of the same size, beyond which their connection is closed.
Resetting only the stream would not free it, because the reset can wait behind a full socket. Test: `TestUnreadSmallResponsesCountAsOpenCalls`.

That removed the goroutines, but the tester's case still reached 388 MiB. A heap profile showed thousands of closed connections: `net/http` stops an HTTP/2 connection's idle timer before it closes the streams, and the last stream restarts it.
Any client could use this by closing connections with an open call. `quota.LimitConnections` now owns the idle timer. Tests: `TestConnectionThatClosesWithAnOpenCallIsFreed`, `TestIdleConnectionIsClosed`.

A second tester then reached 1.5 GiB with unread requests that `net/http` rejects by itself, such as those with `te: gzip`. They never reach the handler, and a write timeout would bound only their duration.
`quota.Listener` now counts the streams without a call, and connections are closed beyond 1,024 of them. `net/http` has no hook for a new stream, so it counts a side effect: the socket's read deadline is cleared once per stream.
Parsing the frames instead would have moved TLS out of `net/http`. `TestRejectedStreamsAreBounded` fails if a Go release changes this.

A third tester showed that this count harmed valid clients. The metrics listener never subtracted its requests, and `net/http` drops some canceled streams without a call, so one connection could hold the whole limit and the next was closed.
A count is now at most 256 and ends when its connection is idle, and the oldest holder is closed first. Tests: `TestMetricsListenerKeepsBusyConnections`, `TestEarlierUnhandledStreamsDoNotCloseAnotherConnection`.

**One open transfer** kept all 4,096 waiters of its message, 430 MiB in the tester's run. A submission now drops its completed waiters once they are the majority. Test: `TestOpenWaiterRetainsNoCompletedOnes`.

**Cost.** A unary HTTP/2 response ends with a separate frame.
