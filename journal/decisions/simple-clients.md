# Clients that send to a random validator

## Problem

In `burst-random-entry`, 1,200 streams each carry 12 transfers a second, and a client resends elsewhere 250 ms after a refusal or 2 s after its send.
Release ec101492 ordered 9,700/s at 1.4 blocks/s and did not recover. With [stored seals](../bugs/late-transfers-sustained-an-overload.md) it recovered, but ordered 11,000/s with a p99 of 42 s,
on machines that hold `burst` with a p99 of 1.3 s. All full-size figures are single runs on Zen 4, with the burst shortened to 45 s. The 1.4 blocks/s did not recur, and we did not find their cause.

| cause | evidence |
| --- | --- |
| Each transfer is a packet, an acknowledgment and a wake-up, and each stream and block a proof of 22 KB. | At 11,000/s, submissions take about 6% of a machine in the validators, and by comparison with `burst` 5 to 7% in the tunnel and the hypervisor. |
| That puts the network just above its capacity, and the excess multiplies. | A validator refused 535 transfers a second beside 52 final ones, with a response for each request. Resends of ordered transfers took 2% of a machine, and the refusals' reads of accounts 1%. |
| Random clients also use the validators that lag by seconds. | They are a tenth of the machines in the burst, and the five slow links always. The p99 was 2.4 s even at 3,000/s. |
| The leader prepares 300 small batches. | It spent 53 ms of a round of 270 in steps of 64 transfers, and 13 ms on the build, which follows the last confirmation. |

## Changes

| change | own gain | method |
| --- | --- | --- |
| A lagging validator refuses new transfers. | At 11,000/s, accepted transfers that took over 1.9 s: 2.7% without, 0.9% with. At 3,000/s: 0.7% and 0.2%. | One run that switched every 10 s, with the first version of the rule |
| Refusals, timeouts and results of resends share a stream's messages. | At most 4 such messages a second instead of one per request | `TestResultsOfAnOverloadShareMessages`; not measured alone at full size |
| The consecutive heights of a message share one proof. | One proof instead of up to four | `TestConsecutiveHeightsOfAMessageShareOneProof` |
| A refusal and a resend read no account. A resend searches the latest blocks first, by two bytes per id. | No read of a file for a resend of the last four blocks | Tests; not measured alone at full size |
| A leader prepares a block in eight steps. | 2.9 to 2.2 µs per transfer beside the signatures, whose batches grow from 64 to an eighth of a block | 300 batches of 10, three runs each |
| Its build reuses the prepared ids and accounts. | 1.30 to 1.45 µs per transfer, now 0.80 to 0.90 | The same, with account hints, alternating |
| A pool keeps its capacity while the pipeline is empty. | The three blocks after an era's end were 100, 73 and 0% full, and are now full. | `TestBlocksStayFullWhileThePipelineRefills` |
| A validator that follows certified blocks relays each entry once. | 63 copies of 10 entries, now at most 15. Among 300 validators, only 3% of its batches had met a leader, by calculation. | `TestValidatorOutsideTheLiveRoundsSendsEachEntryOnce` |
| A validator that [streams alone](../bugs/validator-streamed-alone.md) forwards to the leader. | Four such nodes had timed out 1% of all transfers. They are no longer among the worst thirteen. | The last two runs below |

## Results

These runs have the same machines, and also the other changes of their time, above all cheaper signatures and other rounds. So they show no change's own gain.
The rate counts results inside the window, so about 14,300/s means that the network kept up. Each run recovered by itself.

| build | blocks/s and p99 before the burst | final per second | p50 | p99 | resends |
| --- | --- | ---: | ---: | ---: | ---: |
| before | 18.7, 2.4 s | 11,050 | 5.2 s | 42 s | 8,400,000 |
| the first redirect, shared messages, cheap refusals | 17.1, 0.9 s | 14,270 | 1.3 s | 4.0 s | 390,000 |
| and the pool's capacity, and eight steps | 15.9, 0.9 s | 13,310 | 3.1 s | 12 s | 2,390,000 |
| and the reuse in the build | 13.9, 1.3 s | 12,720 | 1.7 s | 13.5 s | 1,780,000 |
| all, and full blocks of 450 ms | 14.6, 1.0 s | 14,310 | 1.4 s | 3.4 s | 270,000 |

In the third run, a pause of 2 s left a backlog that blocks of 333 ms never drained. In the fourth, the rate fell to 9,300/s for 10 s, with up to 130,000 requests a second and 6 to 7% of them at validators that were catching up. We did not separate cause from effect there.

## The redirect

| signal of a lag | verdict |
| --- | --- |
| The age of the last executed block | Not built. It depends on the clocks, and a stall makes every node refuse. |
| The wait of the pool's transfers | Not built. It includes the queue, and needs transfers that suffer the lag. |
| The bundles that the oldest own unit has missed, times the round estimate | Chosen. Each bundle has a quorum, so no fault of the whole network raises it at most validators. |

At 11,000/s, 0.4% of the transfers that a node took without a lag needed over 1.9 s, 23% of those at 150 to 250 ms, 46% at 250 to 350 ms, and 80% or more above that.
A redirect costs the client about 400 ms, so the limit, at first 350 ms, is 250.

A client with one node must still be served. The node remembers one refused transfer per address, and exempts the address if that one returns.
That alone [starved a client that shared its address](../bugs/lagging-validator-starved-a-client.md), so a Bloom filter now admits every transfer that returns.

The first version failed in two ways. A starved validator stops following the rounds, and so measured no lag; a core that is behind now counts too, and a lag is remembered for longer.
And about a tenth of the transfers at lagging nodes were accepted, probably because a random client had returned by chance and was exempt for 30 s. The first exemption now lasts 1 s.

## Not built

| option | reason |
| --- | --- |
| Limits on forwards | We guessed that resends multiply them. A model with 300 pools and these clients had 1.06 to 1.25 forwards per transfer, also in an overload. |
| Delaying refusals, to slow the resends | The client already sends at most one message per 33 to 100 ms and stream, so no packet would be saved. |
| Final results at most every 250 ms | Near the capacity a round takes that long anyway. With shorter rounds it only adds latency. |
| One signature batch per round at the entry node | It would save about 1.5% of a machine, but the pool would hold unverified transfers. |

## What stands in the way

The target, a p99 of 3 s, is missed by 0.4 s. The slowest fifth of the machines has under 3% of idle time, so a round takes 260 ms and a typical transfer 1.2 s.
Then 2 to 4% of the transfers reach the client's timeout, and a quarter around an era change. A transfer that times out needs at least 2.25 s.

Most of the API's remaining cost is per packet and wake-up, and the client decides on those. Of the 150 µs that a submission takes in its handler, 45% are the signature check, 20% the receipt of the message and 10% the accounts.

The redirect's effect on clients that choose their nodes was not measured alone. By the timelines, validators redirect during 7% of the time in `burst`, and 11% in `burst-wide`.
