# A wallet without state

## Problem

With nonces, a wallet had to guess whether a final transfer was its own, and to fill every gap. That took a nonce allocator, fillers, markers,
randomized signatures and a nonce file, and still two workers could both see `applied` for one payment. Transfers now have a random payment id
and a provable expiry. The client had to decide where the expiry comes from, when to sign again, and how reruns agree.

## The expiry

| Option | Failure |
| --- | --- |
| the local clock | A clock that is a day fast signs a transfer that executes tomorrow. A slow one never pays. |
| the maximum of the clock and the certified time | The same for a fast clock. |
| the certified time alone | After a stall the first blocks repeat the old time, so the first payments on a healthy chain expire. One node can also replay an old certificate. |
| **the certified time, checked against the clock** | Chosen. |

If the two differ by under a quarter of the window, the later one counts, so a wrong clock costs at most 15 s. Otherwise the client waits until the certified
time advances, and takes the latest of three nodes. Three lying nodes can still make it sign a transfer that has already expired, which costs a retry and no money.
Each verified commit refreshes the time, so a busy wallet makes no query. An idle one makes one per 5 s at most, where a nonce read took two blocks.

## Signing again

`SendStoredPayment` replaces the stored transfer at most once per call. A loop until `final` is shorter to call, but makes `--expires-in` meaningless:
"paid by then or never" needs a run that ends with `expired`.

Three things must hold beside the proof, and each has a test:

- The stored signature is valid on this chain. A changed field, or a transfer of the chain before an export, has another id, whose absence is easy to prove.
- The proof is checked against the transfer's own `expires_at`. That is why no call takes only an id and a time.
- The record holds the threshold, so a rerun with a lower one cannot replace a transfer on a weaker proof.

The file store first locked its directory, which would serialize the syncs of a whole payroll. It now locks the file and checks that the path still names it.
A reader syncs the directory, because the writer may have been killed after its rename. Node.js has no file locks, so its example links each transfer to the next free number.

## Routes

A sender's transfers still share one node, window and timer, since that keeps batches large and a stall free of per-transfer work. A refusal that concerns one transfer,
or lateness behind a later one, gives that transfer a route of its own. With nonces this was limited to four, because isolation lost the order.
Expiries count as progress of the route. Otherwise the backlog of a stall would drain through the smallest window of 16.

## HTTP/1.1 proxies

| Option | Result |
| --- | --- |
| always one call per batch | By the batch interval, about 20 open calls per node and client, each a connection over HTTP/1.1. Nodes allow 512. |
| a stream, and calls after it fails | A proxy that buffers requests never fails the stream: it hangs. |
| **calls until the node has responded on a stream** | Chosen. The first payment waits for nothing, and both paths run all the time. |

Without TLS the HTTP version cannot be negotiated, so a request that fails on a new HTTP/2 connection is repeated once over HTTP/1.1.

## Measurements

200,000 signed transfers of one sender, to a devnet of four validators and an archive, all on four cores of a shared machine, with proofs and the default verifier. The runs alternated.

| | 2bb55a1 | now |
| --- | --- | --- |
| final per second | 66,300; 69,300; 66,300 | 65,200; 67,700; 63,100 |
| client CPU time to submit and verify, µs | 13.6; 13.4; 14.4 | 13.0; 13.9; 14.9 |
| client CPU time to sign, µs | 29.8; 28.8; 32.3 | 25.6; 27.0; 28.1 |

## Wrong guess

The package was to shrink by 1,500 lines, the size of the nonce code. That code is gone, but block times, stores, expiry proofs, proxies and
counted histories replace about 600 more lines than the estimate allowed for.
