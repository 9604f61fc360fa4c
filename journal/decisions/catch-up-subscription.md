# Catch-up by subscription

At c0ae835 a validator behind a round trip of 1 s stayed 17 to 20 blocks behind for ever, because catch-up ended at 16. On 3 Mbit/s it never returned, because its peers
kept sending proposals. Downloads were paced to end after 28 to 38 s, even for one validator on idle machines. Observers polled, and then requested each block.
That design ([catch-up.md](catch-up.md)) is in working order at c0ae835, and 5fcd451 replaced it.

Except in the last section, the runs are single ones with real processes on one machine that other jobs loaded heavily.

## Returning on a slow link

14 validators at 1,500 transfers/s make 26 to 35 blocks a second, so an era lasts 7 to 10 s. One validator misses 20 s and returns through the testbed's `slow_link`.
The 1 s link loses 2% of its segments. Each row adds to the one before.

| version | round trip of 1 s | 3 Mbit/s |
| --- | --- | --- |
| Lag in time; pushed blocks; broadcasts paused until the core starts | voting after 13 s, but back in `catching_up` within 3 s of each join | not back until the load ended |
| Paused until the core has the era's units; the stream runs beside the broadcasts; the state follows the lag | 18 s, and stays from 22 s | 16 s, then out of the state three times and behind again |
| Stream beside the broadcasts only over a long round trip | 16 s, stays | 13 s, behind again after 3 s |
| Unit requests through the requester; the window shrinks while it drains (together) | not run | 15 s, stays |
| Final | 15 s and 16 s, stays | 14 s and 13 s |

What we had wrong:

- **That the count of blocks was the only cause.** The core fetches 16 payloads per round trip and drops proposals that are a few rounds out of order, so it cannot follow 35 blocks
  per round trip. The stream now supplies those payloads, and tells the core when to fetch units. It also makes a failed join cheap: when the era ends, its blocks are queued already.
- **That a short overlap of stream and broadcasts is harmless.** They take 1.5 and 1.4 Mbit/s. The queue then made the core repeat its requests, which kept the link full.
- **That arrival times measure lag.** Behind a long queue each push is executed at once, however old. Lag now runs from the time at which a poll was sent.
- **That pushes are always the cheapest.** With 40 validators at 500 transfers/s, a certificate per block needs 90 KB/s and the blocks 56. On 0.8 Mbit/s the first join came after 91 s.
  Polling instead, once pushes cause a queue, made that 28 s.

Counting received bytes by message kind found what the logs did not: on 1.5 Mbit/s, copies of one 208 KB page of units took the whole link for 13 s, because that request timed out after 60 ms.
Its timeout now starts from the transfer time that catch-up has just measured.

The 0.8 Mbit/s link cannot carry the live rounds at all. Its validator answered as an observer after 48 s, and was unavailable for 31 s during its next attempt to join. Estimating the
capacity, to skip such attempts, was not built: on a long round trip the measured rate says more about the window than about the link.

With 1 million accounts, 11 validators and 89 s missed, a return by snapshot took 1.2 s without a link limit, 14 s on 3 Mbit/s and 24 s over a round trip of 1 s with 1% loss.
Those restores fetched only the accounts that had changed.

## The window

| rule | result |
| --- | --- |
| Grow or shrink with each response, by the median of the last eight | 1 to 2 MB on a link of 200 to 375 KB/s: the median lagged, and the base time was taken from a full queue. |
| Double or halve once per window, by responses to requests sent since the last change | Still 2 MB on 1.5 Mbit/s, when the base was measured behind old broadcasts. |
| Also halve while the response time falls with the window | 256 KiB to 1 MiB there. Chosen. |

In virtual time, 40 MB over 1 MB/s take 40.4 s. The restore that outlasts its snapshot takes 156 s and 31 MB, against 189 s and 37 MB before.

Two of 10 validators on two cores missed 720,000 transfers and returned at 9,000 a second:

| version | voting after | p99 while away | p99 of the 38 s after the return |
| --- | ---: | ---: | ---: |
| c0ae835, paced | 30.1 s | 414 ms | 1,737 ms |
| window | 9.1 s | 417 ms | 2,129 ms |

Other jobs used those cores, and the versions differ in much else, so the last column shows neither harm nor its absence. On a fast link the smallest window still allows over 10 MB/s.
If live rounds suffer at 300 validators, lower the network-wide serving rate of 512 MiB/s, which gives each of 51 returning validators 10 MB/s.

## One source or many

A single stream for everything was rejected without being built: one lossy connection, or one hostile peer, would set the pace. The backlog comes in ranges from all peers, and only the end of the
chain from one. A follower's lag is one delivery in `TestFollowerGetsBlocksWithoutRequestingThem`; before, it was a pause of up to 320 ms and two round trips.

Polls first preferred the peers that claimed to hold the height. In one simulated attack a stale validator that had pruned nothing got every poll of an empty observer, for ever.
The old code had a special case for this, which we had dropped with the rest of its peer choice. Polls now ignore claims.

## 300 validators

One run of `catch-up-storm` at 4960d3e, on the testbed's machines, missed all three of its conditions:

| result | cause | change |
| --- | --- | --- |
| Most of the 51 voted within 20 s and 50 within 37 s, but the last after 64.5 s | Probably the lower priority on a saturated machine: that process took 8 s to write its first log line. | The priority returns after 15 s instead of 45. Not measured. |
| The live p99 rose from 934 to 1,377 ms, 1.47 times | The hosts are about 90% busy, and the window cannot fall below 256 KiB. | None. A lower serving rate would trade the time to vote for it. |
| One of five validators on a slow, lossy link left an era late and never joined another | By calculation, a page held 5.5 rounds of units, and one page per round trip did not outrun 10 rounds a second. | A peer that lacks many rounds gets the largest page, about 19 rounds. |

With 64 simulated validators and a round trip of 1 s, the returning validator stayed in `catching_up` without the last change and voted with it. A network that signs
more than that page per round trip would still keep it out; several pages in flight would remove the limit.
At 300 validators that change did nothing, because a page reached its limit of units first. [slow-links.md](slow-links.md) continues from here.
