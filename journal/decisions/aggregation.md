# Collection by the leader, or through aggregators

All runs: five validators to a one-core machine, 3,000 transfers a second, single runs. Times are medians after the last leader began its broadcast.

## Problem

With [two messages per receiver](message-cost.md), 83% of 300 validators had decoded a proposal after 30 ms. The next leader held their units after 67 ms and
proposed after 93. Its machine received 300 messages, and its host stalled it for 20 to 60 ms in most rounds.

## Options

| option | verdict |
| --- | --- |
| Answer through the relay that delivered the proposal | Not built. A hostile leader chooses its relays, and could make the next leader miss its turn. |
| One aggregator for each group, with a circuit breaker | Not built. A validator cannot tell a dropped unit from the 8% that are merely late. |
| Aggregators that check signatures and are liable for them | Not built. It checks each signature twice more, and needs new blame rules in the core. |
| Two aggregators, drawn from the round, and a tag from the connection's key | Built (`2939a76`). The collector treats a unit as if its origin had sent it, so the core is unchanged. |

One run at 300 changed the variant every 14 rounds:

| variant | collector holds 83% | round, median | round, mean |
| --- | ---: | ---: | ---: |
| direct | 57 | 69 | 76 |
| two layers of 8 groups | 58 | 72 | 75 |
| two layers of 5 groups | 56 | 70 | 74 |
| one layer of 8 groups | 56 | 67 | 70 |
| one layer of 12 groups | 59 | 71 | 75 |
| one layer of 8 groups, with a tree for the broadcast | 53 | 63 | 65 |

We had predicted 58 ms, and were wrong twice. The direct round had meanwhile fallen from 102 to 69 ms, because a client now used 16 entry nodes instead of 300
and jobs ran inline on one core. And the machines are bound by their total work, so 300 more messages cost what the collector saved. The variants
without redundancy gain 8 to 14%, but one hostile aggregator then removes an eighth of the weight.

The same comparison in `thousand`, with the hostile mix:

| variant | 83% have sent | collector holds 83% | round, median | round, mean |
| --- | ---: | ---: | ---: | ---: |
| direct | 110 | 235 | 297 | 323 |
| two layers of 27 groups | 108 | 192 | 241 | 263 |

**Choice:** two layers from 12 groups on, which is 432 validators; sizes between 300 and 1,000 are not measured. Units go directly when the sender forwards
transfers to the collector anyway, when peers are far, near a bare quorum, and for 400 ms after a timeout.

A review found that 40 origins could fill every honest connection of one victim through honest aggregators. Each aggregator now limits what it passes to one collector.
