# The peer send path

A relay sends the same shard to 299 peers, on one core. The path from `Send` to the socket must cost little per peer, and a peer that does not read
must not delay the others.

| option | verdict |
| --- | --- |
| A goroutine per peer that calls `tls.Conn.Write` | The usual design. Every message wakes 299 goroutines. Kept as the fallback for a full socket and for bulk data. |
| One goroutine that calls `tls.Conn.Write` for each peer | Not built. The first full socket would block all later peers, and a write that times out ruins the TLS connection. |
| TLS writes into a buffer, and the caller flushes each buffer with one non-blocking `write` | Chosen (`internal/p2p/socket.go`, `outbox.go`). TLS never blocks, and all queued frames of a peer leave in one system call. |

The flush uses `unix.RawSyscall`. With `unix.Syscall` the Go scheduler may hand the processor to another thread during a slow write, which a
non-blocking socket never needs.

## Measurements

`go test ./internal/p2p -run '^$' -bench Relay -cpu 1 -benchtime 500x` sends 8,000 bytes to 299 peers over loopback. The time includes the 299
receivers. The variants ran alternately, five times each, on a 32-core AMD EPYC VM with a load average of 55 to 67 from other jobs.

| variant | CPU time per message: median | range | allocations |
| --- | ---: | ---: | ---: |
| direct, `RawSyscall` (shipped) | 11.7 ms | 10.2 to 12.8 ms | 609 |
| direct, `Syscall` (that one word changed in `socket_linux.go`) | 12.2 ms | 12.0 to 12.9 ms | 609 |
| a goroutine per peer and flush (the fallback) | 13.4 ms | 13.0 to 13.6 ms | 1,207 |

One end of a connection held about 55 KiB in every variant.

- The direct path takes 13% less CPU time than the fallback, and the ranges do not overlap.
- The gain of `RawSyscall` is within the noise, so these runs do not establish it. The benchmark also has spare cores for the scheduler's other
  threads, which a one-core validator lacks.
- The fallback starts its goroutines for each flush. Goroutines that stay alive were not measured.

## Handshakes

A restarted validator makes 299 handshakes at once. `-bench 'Handshake|DerivePreambleKey' -cpu 1 -count 3`, on the same machine, times both ends together:

| variant | elapsed time |
| --- | ---: |
| X25519 only (shipped) | 746 to 784 µs |
| Go's default curves | 726 to 755 µs |
| resumed with a TLS ticket | 373 to 475 µs |
| deriving one peer's preamble key | 65 to 74 µs |

Restricting the curves saved no time in these runs. Resumption saves up to half, but is off: a restarted node has lost its tickets.
