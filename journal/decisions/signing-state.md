# Signing state: truncation, start-up and abstention

## Problem

Reviews of the first version got honest validators banned in three ways, and stalled the chain in a fourth:

| input | cause |
| --- | --- |
| A stopped validator's log is truncated: 3 bans and 2 false halts in 26 tries. | A short file looked like a torn tail. The last unit goes to one leader, whose response came after the quorum and was dropped. |
| A wiped validator starts beside a hostile and a lagging peer: 13 of 20 seeds. | Its own empty response completed the quorum. |
| A second process has the key. | It logged the duplicate, abstained for two eras and then signed. |
| Lost logs bring the absent weight to a third. | Abstention ends with an era, and no era ends. |

## The log

A file whose size is recorded elsewhere cannot be shortened unnoticed. That needs preallocation, and the kinds of it differ in the cost of a sync.
A throwaway program wrote 256 batches of 70 KB, each followed by `fdatasync`, the marker and the log's cache eviction. It ran three times,
on ext4 without a journal in a virtual machine that was busy with other work. Times are per batch and include the preallocation, except for a reused file.

| file | CPU, µs | wall, µs |
| --- | --- | --- |
| append (format 1) | 337 to 401 | 643 to 717 |
| sparse, by `ftruncate` | 249 to 399 | 484 to 649 |
| `fallocate` | 240 to 380 | 498 to 804 |
| filled with zeros in each era | 226 to 242 | 359 to 456 |
| reused from the last era | 229 to 255 | 358 to 390 |
| reused, writes padded to a page (chosen) | 169 to 220 | 255 to 345 |
| reused, `O_DIRECT` | 150 to 154 | 280 to 382 |

`fallocate` gains little, since the first write to an extent still changes metadata. Zeros double the bytes written. Without padding, the kernel must read the evicted page
that a batch ends in. `O_DIRECT` touches no new page and saves about 40 µs more of CPU, but the marker becomes a second device write, and it needs aligned buffers and
Linux. It was not built. None of this was measured on the testbed, where a new page costs more, so `O_DIRECT` may gain more there.

Reuse needs an atomic era change without a new file. Two alternating files double the disk use, and the loss of the newer one would look like a valid older log.
One file with two headers needs four syncs to move the era record to the front. So the era record stays in a small file that is replaced as before. Its new salt
invalidates every old batch at once. Batches keep their offsets, so the migration is a copy.

One hazard is specific to two files: replacing a damaged log must remove the head file first. Otherwise a crash leaves the old head beside a new, empty batch file,
which is a valid log without its units.

The cost: a start scans the whole batch file for later headers, not only the used part.

After the change, 26 truncations at random offsets of either file, on four real processes with one client paying, were all detected locally, with no ban or halt.

## The start-up

Waiting for every peer would let one stopped peer block all restarts. A fixed wait of 2 s would be paid at nearly every restart, because some peer is always down.
So the wait ends 0.5 s after the last response, unless a connected peer has not responded. These two values are judgments and were not tuned.

A unit with the own key used to halt the node. For a process that has not signed, it is only a late proof of a rollback, so it now abstains. The same rule keeps
a second process silent: each era in which the first one signs moves its first era on.

The handshake's duplicate report had been only a log line. Making it stop the signer opened an attack, found by reading: a hostile peer relays the validator's dial
back to its listener, and both ends see the own key. The ends now compare their session numbers inside TLS.

## Reads after a loss

The old barrier was the highest height that over a third of the weight claims. With the own claim of 0 and one lagging peer in a quorum of three, that was the
lagging height. Certificates in the responses would prove heights, at about 9 MB for each start among 300 validators, and would still need a guessed margin
for blocks that were final only at the restored node.

The barrier is now the highest claim of the lowest quorum. Low claims cannot lower it, because quorums intersect. High claims stop counting once an honest quorum
has responded. Claims of votes, not of final heights, replace the margin. On a stalled chain, a node that lost data therefore reports no balance at all.

## The rebuild

A second copy of the high-water mark does not survive the loss of a machine. Starting a new era from a certified block would need a new rule of validity, and could drop
blocks that are final without a certificate. The command instead fetches the validator's own units and continues its chain, with no change to the protocol.

It runs the ordinary node without a signer. It must also respond to start-up queries: peers that were restarted in the stall lack a quorum, and serve no units until they have one.
The first version passed in the simulator and failed on real processes. The core had meanwhile begun to defer the records of fetched units, so the rebuilt log lacked them.
The next start saw a rollback and abstained, which was safe. The rebuild now takes those records explicitly.

## Signing weight

Recent units alone cannot explain the stall that matters most: a validator whose disk was just replaced has a unit in the last round. So it also states its
abstention in its start-up query. The statement expires with its next unit and affects only the status.
