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

Four validators and their observers on loopback, rounds of 200 ms, 200 transfers/s for 20 s through one observer, two runs each:

| observers | connections at validators | MB that validators sent | their CPU s | p50 ms at that observer |
| --- | --- | --- | --- | --- |
| 16 | 64 | 16.9, 16.5 | 1.5, 1.4 | 734, 740 |
| 16, and 184 behind them | 64 | 11.6, 11.4 | 1.4, 1.3 | 792, 791 |

I did not find out why they sent less in the second case; all 204 processes shared three cores.

## An archive at 200,000 transfers a second

In `peak` the archive followed about 100,000 transfers a second. I expected its execution, its indexes or the checker's reader to be the limit. But it used an eighth of a core: each of its peers sent
an observer at most 2 MiB/s, and four times that is 100,000 transfers.

| option | result |
| --- | --- |
| A higher fixed limit | Not built. Any observer could then load a validator on a shared core with that rate. |
| No limit for reserved observers | Not built. The default would still fall behind. |
| **The limits follow the chain** | A peer gets at least twice the chain's peak rate of the last 30 s, and all peers together at least that rate. With 300 validators nothing changes below about 7,000 transfers a second. |

With one validator, the archive followed about 25,000 transfers a second before, and all 70,000 that were offered after. With four on a machine of 32 cores it stayed within a few blocks of them at their limit of 135,000,
with 0.8 cores. Its loop takes 1.3 µs per transfer, so it should not bind before about 700,000 (estimate).

## Archives of height ranges

A range is a rule for pruning and for backfill in the block store, which already had gaps. Files are deleted whole, so a node holds up to one more at each end.

A gap is filled downward from a certified block. A source that lacks the top of the gap now returns its highest certificate below it, so two sources with adjacent ranges fill one gap.
The last blocks of a range need a certificate above them, hence the margin of 2,048 blocks.

Sources do not name further sources. An untrusted one could otherwise make the node call any address, which is also why redirects are refused.
Instead a source can be the name of DNS SRV records, so the operators of a network keep one list, and a running archive finds a new member. Forwarding a request to the source's own sources would
be safe too, but multiplies each request and was not built. In a run with dnsmasq, an archive that lacked 3,187 pruned blocks got them 12 s after the records appeared, past one dead target.

A history is complete if its verified entries are as many as two account proofs show. That holds for the union of several archives' entries, so the client needs no map of ranges.
It merges only the entries of archives that report a gap; a wrong count from any other still shows which URL is faulty.

One run on loopback, with 800,000 transfers in 16,000 blocks and a validator that had pruned the first 7,000: archives of 1,501 onward and of 700 to 1,200 started empty and were complete within 45 s.
A history of 2,048 entries from the archives of up to 1,500 and of 1,501 onward equaled that of a whole archive. Without the second, it failed with `pruned`.

Left as it is: backfill from peers writes one file per response, 16 blocks each in that run, where a source's API gives about 1,100.

The limit of all peers together was at first the chain's rate itself. Above about 7,000 transfers a second at 300 validators, an observer with one peer then got no more than the chain grew, and never closed a gap.
In `TestObserversRateFollowsTheChain`, it got 18.5 MB in 3 s, including the full buckets, while the chain grew by 15. Both limits are now twice the chain's rate, so nothing changes below about 3,500 transfers a second.
