# From a start to the first vote

## Problem

At 300 validators a crashed validator voted again after 10 to 19 s, and after a power loss of all the chain was final again after 12 to 14 s. Logs from the testbed, in seconds:

| step | one validator | all validators |
| --- | --- | --- |
| Opening the stores: 0.5 s of CPU, mostly the replay of up to 1,024 blocks | 2 | 3.4 |
| Connecting to a quorum, at 100 handshakes a second | 2 | 3.5 to 4.7, with the cores busy |
| Waiting for the remaining peers | up to 2 | 2 |
| Catch-up, and the grant at the era's end | 1 to 5 | |
| From the resumption to the state `voting` | | 1.2 to 2.5 |

## Changes

| change | reason | gain |
| --- | --- | --- |
| A first dial that ends within 100 ms does not count toward the rate. | The rate suits nodes that start together, whose dials are slow. One node needs only 0.4 s of CPU. | 299 dials start within 0.5 s instead of 3, in virtual time. |
| A quorum of holders ends the start-up query. | The remaining peers matter only for a resumption, which still waits for them. | Up to 2 s |
| A resumed validator sends its request to the next leaders only. | In the simulator, 90,000 requests took every core for 1 of the 3 s after a power loss. | That second, by the count of messages |
| An era does not end early while blocks are full of requests. | With 64 requests in a block, the first would have ended the era. The other 236 would then have to find a stall again. | Found by reading |
| A stale node without new blocks renews its state after 20 ms per validator, up to 8 s, instead of at most 2 s. | In the simulator every node queried every other for 2 s, just when the rounds resumed. | Not measured alone |

With the first four, `fork-bomb` on fast machines had a validator voting again after at most 6.0 s instead of 8.7 s, in one run each.
One run on slow machines, with five restarts of each validator, still had 16.7 s.

## Not built

| option | why not |
| --- | --- |
| Connect while the stores open | On a shared core both steps wait for the processor. Peers would also queue broadcasts for a node that rebuilds its ledger. |
| Request the lease before the catch-up | A restored disk image would take the lease from its running original, and a validator that never catches up would end eras. |
| A cheaper handshake | It already uses X25519 alone and no tickets. Its packets cost more than its cryptography. |

## Settings of a start in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

At every start a validator queries its peers, with a nonce, for the highest header of its key that they hold, accepted or pending. It does nothing else until a quorum has
responded from eras that a checkpoint proves. Unless those are holders, and always before a resumption, it then waits up to 2 s for the other peers, or until 0.5 s after the last response if none of them is connected.
After its catch-up, it is in one of these roles:

| role | condition | signs units | requests the lease |
| --- | --- | --- | --- |
| `holder` | The era's lease has its token. | yes | no |
| `resumed` | Its home owns the lease, and the era is *blocked*. This ends with the era, unless the lease is still the wildcard. | yes | yes |
| `requesting` | Its home owns the lease; or the key has signed nothing for 8 blocks and 2 s, or 5 s after a grant; or `--take-over` has had no grant yet. | no | yes |
| `standby` | None of these. It asks three peers for the key's highest header every 250 ms. | no | no |
| `needs_override` | Another home owns the lease, the era is blocked, and it has seen no certificate for 5 s. | no | as above |
| `duplicate` | While it was the signer, the key has signed a unit that its log lacks. This is final. | no | no |

An era is blocked if a quorum, the process included, has responded from it, and either the holders are no quorum, or a quorum has seen no new certificate for 5 s or for two rounds of the backoff.
A peer whose validator connection belongs to another process of the key does not count. While most peers are of that kind, the process follows certified blocks as an observer does.

A request goes to all connected validators, and then to eight of them each second until a block has it. A resumed validator sends it only to the next leaders. A validator keeps the latest one of each key, and checks at most two a second for each.
If the requester lacks a connection, two receivers pass it on to their leader, each at most twice a second for all requesters together.

A validator that lacks responses after 1 s repeats up to 32 queries a second through random peers, and a rebuild does that for its inventory requests.
Such a request and its response are signed and take one *relay*, which forwards `max(8, 2400 / n)` messages a second per source and per target. Sources with at most 3 a second may together overdraw a target's budget by 32. The last 16 of those need a source's own allowance, which refills at `1 / n` of the rate.

An *inventory* states the length of each chain in a peer's DAG, and whether the peer owns its lease. A peer that has received nothing new for 2 s first discards the requester's pending units.
A relayed inventory states no stall while a connection to the requester's key exists. A rebuild fetches every unit of every inventory, and the validator's next unit cites all of them.

Each response also claims a final height. The validator serves no balance and no negative result below the lowest height that no claim of some quorum exceeds.
After a loss of data, that quorum excludes the validator, the claims are the heights of the peers' highest *votes*, and it needs a certificate at that height.
The votes are the margin for blocks in flight: a quorum has voted for every block that anyone can have reported. Peers that have lost data and not caught up do not count. The condition ends with a grant, or two eras after the start.

## Second pass

Logs of 300 validators on slow machines gave this timeline of one restart at 3,000 transfers a second:

| step | seconds | limit |
| --- | --- | --- |
| Opening the stores | 0.5 to 3; up to 8 in a burst | A quarter of a core. The replay takes 2.2 µs per transfer, as live execution does, and its profile is flat. |
| Connecting and catching up | about 2 | The same |
| The grant | up to 1.5; up to 5 once the first three credits are spent | Rounds |

| change | measure | before | after |
| --- | --- | --- | --- |
| A node without a quorum makes 250 handshakes a second instead of 100. Above a network delay of 300 ms its rate is as before. | Power loss of 300 validators on 32 cores, 10,000 accounts: final again, s. The trial lacked the lower rate above 120 ms. | 10.0, 9.9, 9.7 | 8.6, 8.3, 9.0 |
| A home requests its own lease once a third of the weight has responded as holders, and under 256 blocks remain on a fast link. | 3 of 15 validators return after 27 s, five to a core, 9,000/s: from caught up to voting, s | 1.0, 1.0 | 0 in four runs, and 0.7 |
| Removed again: after an absence of over 30 s, the nice offset starts at 19, and needs 3.8 s without CPU time to reach 0 instead of 0.8 s. | The same runs: block rate in the 6 s after the return, over that before | 0.82, 0.77, 0.80 | 0.98, 0.88 |
| | the p99 likewise | 2.5, 2.3, 1.0 | 1.3, 1.3 |
| | voting again, s | 6.3, 5.2, 7.2 | 3.0, 9.8 |

Other jobs loaded the machine of the last rows unevenly. A constant nice 19 gave 0.88 and 0.84, 1.3 and 1.6, and 8.0 and 9.5 s.

On slow machines of the testbed, one run each:

| scenario | result |
| --- | --- |
| `fork-bomb`, before and after on the same machines | A crashed validator voted again after at most 10.3 and 6.5 s. Another set gave 9.9 s after. The builds differ in other changes too. |
| The launch of 300, likewise, twice | From the 201st open node to the 201st with a quorum: 5.2 and 5.8 s before, 5.4 and 4.9 s after. There the cores limit the handshakes, not the rate. |
| `power-loss` | Final again after 13.8 s: about 4 s to open, 5 s to connect, 2 s for the remaining peers, and 2 s for the first rounds. |
| `catch-up-storm` | The live p99 rose 5.3 times, with a gap of 3.1 s, and the last validator voted after 41 s. |

**So the lowest priority was removed again.** On a saturated core, one slice of 20 ms at nice 19 costs 5 s without the processor, in which the controller cannot run either, and the slowest validator shows such a pause.
The cause of the gap is unknown, and the earlier 1.9 times came from fast machines, so nothing shows a gain at this size.
"Keep a starting node at the lowest priority until it lacks CPU time" and "Use the lowest start-up priority only after a long absence" have it in working order, and "Return to the earlier start-up priority" removes it.
The remaining controller takes every wait for a peer for a lack of CPU time, so the next burst of work runs at the neighbours' priority.

The early request keeps both objections above: a third of the weight reveals a disk image, and a slow link or a long backlog still waits.
After a long catch-up, an early grant would also make the validator fetch the units of a whole era, which its later request cuts short.

| not built | why not |
| --- | --- |
| The later credits from round 32 instead of 64 | It saves up to 2.5 s of a fourth restart. But restarts would share fewer era changes, which are much of the latency tail. |
| More frequent flushes of the ledger | They shorten the replay, and every round pays for them. |
| A shorter wait for the remaining peers | It is 2 s of every power loss, and the only guard against a disk image in a stall. |
| Pacing the downloads further | Servers already limit old blocks to 176 MiB/s in all, at which 51 absences of 250 s take 19 of the 30 s. |

## Third pass: work that grew with the delay

A power loss of 300 validators took 14.6 s, and 1,000 validators that were attacked before they had connected did not recover.
We expected the handshakes' cryptography, the replay of the log, or the 5 s after which an era counts as blocked. It was none of them: a majority without leases resumes at once.

Loopback hides the cause, because its packets are almost free. So we charged each packet 300 µs, with `tc` filters in a network namespace, and started 75 validators on 4 cores.
That has the testbed's 700 connections per core and its cost per packet. Costs per validator weigh four times as much. A connection that needs 21 packets took 36 to 52:

| work | per pair of validators | why |
| --- | --- | --- |
| Relayed start-up queries | 2 to 9 messages, half of them with a signature | They began after 1 s without a response, which is normal while the cores are busy with handshakes. |
| Repeated queries and their responses | 1 to 7 messages | The same |
| Statements of a link shortage, and their retractions | 1 to 2 | They began after 3 s without a quorum. |
| Read indexes of stale nodes | 1 to 14, and 12 in one stall of a running network | Every validator queried every other, every 0.5 s. That kept the rounds slow, and so the nodes stale: a pause of 3 s became a stall of 20. |
| Faulting in the heap | Over half of all CPU time in the first 6 s | A starting node always waits for its core, which is the sign of a shared one. |

Each of the first four is a remedy for a missing link or a wrong clock at one node, and a second source of overload when all nodes apply it.

| change | own effect, one run each unless a range is given |
| --- | --- |
| Those three kinds of message wait while new peers keep arriving. Each first connection or response postpones them by 150 ms, to at most 2 s ahead. | 45 packets per pair became 28, and 17.2 s became 14.8. |
| The heap is faulted in after the catch-up. | 17.2 s became 14.4, measured without any faulting in. |
| A starting node sends the end of its handshake with its query, the last acknowledgment of TCP's handshake travels with the preamble, and a redundant dial ends with a reset. | About 2 packets per pair. Crossed handshakes rose from 5 to 14%. |
| All validators renew their state through the same twelve collectors, which each serve many nonces with one query. | At most 12 collections at once instead of 300. No later run had a storm. |

Until the median validator voted again, alternately, in seconds: 16.4, 11.6 and 14.5 before, and 11.7, 9.4 and 11.4 after.

On the testbed's faster machines, `power-loss` was then final again after 11.3 s, and a node sent 310 queries to its 299 peers and no relayed one.

### 125 validators on those cores

That load showed what probably keeps 1,000 from recovering. The earlier build needed 57 s, and the one above 39 s once and over 60 s once:

| cause | change |
| --- | --- |
| Handshakes starved the loop, which then saw no new connection and took the mesh for complete. | It asks the transport instead of counting notifications. |
| A query was repeated every second on a connection that still carried the first. | The interval is 20 ms per validator. |
| The first era ended before it had ordered the requests of all resumed validators. The next had no quorum of holders. | A resumed proposer waits for the requests of all active validators, for at most 12 blocks after those of a quorum. |
| Each validator without a lease then queried all peers every second. The same follows any gap of 0.5 s while many return. | From 260 validators on, it does so every 2.6 s. |

Together they gave 2.3 queries per pair instead of 5 to 15, and 38.5 s in one run, which is the cost of the connections themselves. None changes who may sign. `thousand` was not run again with so late a start.

| not built | why not |
| --- | --- |
| Keeping a resumption in the next era while the lease is unchanged | A disk image could then sign beside its original for longer. |
| Refusing a crossed dial before TLS | It saves at most a tenth of the connection work, and a paused holder could delay its standby's connections. |
| The start-up query as a datagram | A path needs a probe and its acknowledgment first, which cost as many packets as TCP's acknowledgments. |
| A backoff for renewals | The first wave alone takes the testbed's cores for 2 s, and a node with a fast clock needs one every 7 s. |

## What remains, on 300 validators

Shortened runs on the testbed's faster machines, one each.

**`power-loss`: 10.9 s against 10.** In a run of 11.3 s, the median node had opened its stores after 2.5 s, had a quorum of connections after 6.4, resumed after 8.7 and saw a final block after 10.7.
The cores are saturated for 6.6 s and half idle afterwards. So the rest is the 2 s for the remaining peers, which guard against disk images, and the first rounds of a bare quorum.
A validator with a high load opens more slowly: five on 4 cores at 45,000/s needed 9 s, because each replays up to 1,024 blocks.

A busy node completed all its handshakes at about the same time, so we limited those in progress, to reach the quorum earlier. Seconds from the open stores to voting,
for 300 validators on 32 cores with 150 µs per packet, in three alternating runs:

| dials and inbound handshakes in progress | seconds | result |
| --- | --- | --- |
| 32, and no limit | 12.2, 10.8, 9.7 | Shipped |
| 32 and 24 | 11.7, 10.4, 9.7 | 10.85 instead of 10.91 s on the testbed |
| 12 and 8 | 11.1, 10.3, 8.9 | At round trips of 300 ms it would allow 13 dials a second, so a restart would take over 20 s. |

**`catch-up-storm`: the live p99 rises 1.35 times, against 1.25.** The runs have an absence of 97 s instead of 250:

| build | p99 while away and returning, ms | highest median of a second, ms | last vote, s |
| --- | --- | --- | --- |
| Servers without their rate limit, by a bug | 446, 1,003 | 791 | 30.2 |
| With the limit, and a returning node blocks banned validators at the first checkpoint | 507, 681 | 576 | 24.2 |
| Also, a backlog of over 1,024 blocks waits for a quorum of connections | 411, 557 | 405 | 21.9 |

In the first run, 20 banned fork bombers could reach only the returning nodes, and the slowest of those answered 650 requests during its own catch-up.
The last row delays the median vote by 2.5 s. Its download took 10 s at the servers' 176 MiB/s, so the full absence would have taken about 32 s in all. The limit is now 240 MiB/s, for an estimated 26 s.
The two targets conflict on shared cores: the handshakes, the download and the execution of 750,000 transfers take an estimated 7 s of each core, a quarter of the 30 s, while barely a quorum votes.

**`burst-failure`:** the last validator voted after 25.5 s, and the p99 was 2.96 s. The median one opened its stores 4 s after its start, and voted 10 s later.

**`fork-bomb`:** a crashed validator voted again after at most 4.9 to 6.8 s in eight runs, and 10.0 s in one, whose log was not kept.
