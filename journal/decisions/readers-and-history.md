# Observers behind observers, and archives of height ranges

## Problem

Every observer took four slots at validators, and competed for them with anyone who can generate a key. Every archive held the whole chain: 40 TB a year at 10,000 transfers/s.

## Upstreams

| option | result |
| --- | --- |
| Follow another node through its client API | Not built. It needs a second implementation of catch-up, snapshots, evidence and forwarding. |
| Validators redirect observers to observers that they serve | Not built. A reader would rely on strangers for freshness, and an attacker could fill the list. |
| **Named upstreams in the mesh** | The upstreams take the peer ids of the first validators, so catch-up, forwarding and epochs work unchanged. |

Three things did depend on a peer being that validator: the weights by which requests are spread, bans, and the rule for being current, which counts weight.
An upstream now states its height only while it is in service, and one such statement suffices. Block times still bound the age.

A validator's catch-up rate falls with the size of the set, to 1.7 MiB/s at 300, which is seven observers at 3,000 transfers/s. An observer serves at 64 MiB/s.

The read index needs statements over a nonce that the reader drew. A collector keeps one nonce per peer, so an upstream cannot pass on each one.
It sends the digest of all waiting nonces as its own, and adds their list to the response. A separate request for them would have replaced the upstream's own at the collector.

A reserved slot must be found before the TLS handshake, or a flood could use up the handshakes. The observer's preamble now has the tag that a validator's has, and the acceptor tries it against each reserved key.
