# One requester and one send scheduler

## Problem

Units, payloads, endorsements and catch-up each had a retry loop and a delay estimate. A response was built when its request arrived, a refusal was silent, and nothing knew the uplink's backlog.
So the core guessed it from the validator count, with rules that applied only above 64 validators ([resumption.md](resumption.md)). Evidence rode on five kinds of message, each with a limit of its own.

## Design

| part | choice | reason |
| --- | --- | --- |
| Choosing a peer | A draw by weight, halved for each failure. Every second attempt prefers a claimed holder. | It replaces six ranking constants. Excluding failed peers would leave only fresh hostile ones after a partition. |
| Timeout | Three times the weighted median over the last 15 peers. A late response still counts. | One sample per peer bounds what slow ones add. |
| Backoff | At most 0.5 s, while measured times may raise the timeout to 4 s | A heal must be noticed soon, and a slow link must not be flooded with repeats. |
| Priority | A window of unsent bytes, which a class shares with the higher ones only | That is strict priority without one queue, so the catch-up server keeps its own goroutine. |
| A peer that does not read | Its response leaves the window after 0.4 s, and it gets no other until it has drained. | Unsent bytes cannot tell a full uplink from a slow peer. |
| Fairness | Start-time fair queueing | With round robin, an occasional request waits behind every flooding peer. |
| Rates | A share per peer, and a spare bucket for all | Shares alone starve a node that is the only holder. One common rate gives all of it to one flooder. |
| Requests | 4-byte ids with a random salt | The heads of 300 chains take 1.2 KB instead of 9.6 KB, so every request can expose a fork. |
| Evidence | Fetched by bitmap when a peer relies on it | Requests no longer carry up to 55 KB of it. |

The start-up query and the mesh's dials keep their own timers. The first is a fixed repeat to all peers, and the second runs on real time and limits handshakes, not requests.

## Results

`bulrush-sim run --suite attacks`. The first two rows have the old round rules, no CPU costs and the same seeds, but the second draws from more attackers. The changes within it were not measured separately.

| commit | validators | first seed | runs | too slow | most rounds | longest | tip collections |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 4 to 40 | 700000 | 3,000 | 0 | 6 | 4.1 s | 5,290 |
| 7229e24, before its last edits | 4 to 40 | 700000 | 3,000 | 0 | 6 | 3.9 s | 2,675 |
| ceb7dc9 | 4 | 770000 | 3,000 | 0 | 7 | 3.6 s | |
| ceb7dc9 | 40 | 770000 | 300 | 0 | 6 | 7.3 s | |
| ceb7dc9 | 100 | 770000 | 60 | 0 | 5 | 4.1 s | |
| ceb7dc9 | 300 | 770000 | 12 | 0 | 5 | 5.7 s | |
| 8baa1af | 300 | 730000 | 16 | 2 | | over 10 s | |

One of the runs at 4 validators failed because its attacker was banned before it could use its first behavior. The two slow runs, seeds 730003 and 730009, are floods of shards and bundles from dozens of validators
at nodes that share a core. They led to [the pause in reading](work-budget.md#floods-of-messages).

## A timeout that outlived its fault

One of 100,000 `attacks` seeds at cef634d, 2002336, resumed 11.1 s after the heal. Stalled links had raised a validator's request timeout to 1.6 s, and cut the weight of its only honest peer to 1/32.
After the heal it needed the proof of a fork, and drew silent attackers six times in a row. They gave no sample, so each cost the whole 1.6 s. At 4 s, three would have been enough.

A timeout that expires without any response now halves, down to the longest backoff. The samples stay, so the next one restores the timeout of a link that is still slow.

| halving | seed 2002336 | 6,000 seeds from 7200000: 3 s or more, longest | failures of the 1.5 Mbit/s link test with seeds 1 to 12 |
| --- | ---: | --- | ---: |
| None | 11.1 s | 20, 4.8 s | 10 |
| In every requester | 5.3 s | not run | 11 |
| In those of the consensus core. Chosen. | 5.3 s | 20, 4.8 s | the same 10 |

Halving in catch-up made `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence` fail. That is weak evidence, because most other seeds fail without any halving:
the follower returns to `catching_up` after it has served, or serves late. This is [open](slow-links.md#links-that-carry-only-the-blocks). A peer could also [keep a stale timeout high](../bugs/stale-request-timeout.md).
The change was not measured at 300 validators.

## Wrong guesses

- **A blocked bundle is always worth a fetch.** Any ranked leader could then keep every node at 29 requests a second, because a response that races a broadcast looks like progress.
- **A poll after each timeout is cheap.** On the testbed a timeout caused three or four requests per validator, for a bundle that was in transit, and a message costs 0.64 ms there.
  Only collectors now poll after one timeout, and the shortest request timeout is 100 ms instead of 60. In the simulator, with 100 validators for 15 s, the requests per node went from 9 to 6 in `fork-bomb`,
  8 to 5 in `dense` and 3 to 1 in `slow-leaders`. The price, in 3,000 attacks from seed 760000: the longest resumption went from 3.9 to 5.9 s, and 9 runs took 3 s or more instead of 5.
- **The leader is the best source for what its bundle needs.** It is also the busiest node. A missed proposal now comes from any peer, with its payload, in one exchange.

## Settings of fetching units in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| setting | value |
| --- | --- |
| Request timeout | Three median response times, at least 100 ms. Whenever it expires without any response, or a claimed holder sends no data, a value above 0.5 s halves, down to that. |
| Backoff | Up to 0.5 s, or a refusal's retry time |
| Priority | Own messages, control responses, fetches, catch-up; then the least served peer |
| Page | 64 to 256 KiB, or 512 KiB for a peer that joins the era, built when it can be sent |
| Early proposals | Up to 8 MiB wait for their round (slow links) |
