# Link faults in the testbed

The testbed must partition and slow peer connections on one machine, without privileges, while the honest nodes run the shipped executable.

| option | verdict |
| --- | --- |
| `tc netem` and firewall rules | The most faithful, but it needs root, and on loopback it cannot tell which node opened a connection. It remains the way to apply `external` faults on several machines. |
| Hooks inside the node | The affected nodes would run `bulrush-testbed` in place of `bulrush`. In a partition that is every node, and `--bulrush` could not compare builds. |
| One proxy port per pair of nodes | 300 validators would need about 90,000 ports. |
| One proxy port per host, routed by the connection's preamble | Chosen. The cleartext preamble names the dialer and the target, and `peers.addresses` points only the affected pairs at the proxy. |

The proxy holds bytes during a partition and does not reset connections, because a reset tells a node at once what a real partition hides. It closes a
connection after bytes have waited for 5 s, about when the node [detects a dead path](connection-load.md#design). A lost segment is a delay of 200 ms for everything behind it.

Known differences from a real network:

- Both ends see the close, whereas a real idle end notices only through its probes.
- A one-way partition lets the other direction flow until that close; a real one also blocks its acknowledgments.
- Loss does not shrink a congestion window.
- The proxy of a slow node uses the cores of that node's host.

One failure: scaling rounded a flapping partition's period down, which added a last occurrence of about 1 ms. It blocked no traffic, and the check that every
fault takes effect invalidated the run. The plan now drops an occurrence shorter than a quarter of the period.
