# One spare shard, and requests for the missing ones

## Problem

In the burst the round waits for machines [that have no idle time](where-the-time-goes.md). A validator received 1.7 times the payloads, and wrote each one twice.
The code of a proposal allowed for 13.5% of withholding relays in every round, although a leader avoids a relay once it has seen it withhold.
Transfers already use account indexes: of their 92 bytes, 64 are the signature, 8 the payment id and 8.5 the mean reference.

## Question for many machines

Which of the broadcast's and the log's costs are worth removing? Loopback shows neither the tunnels nor the hosts' share.
One run of the hostile mix drew four factors anew every 2 s, at 3,000/s and then at 16,500/s, on 56 slow machines. It had no requests for shards.
The figures are coefficients of a regression, with standard errors, against the shipped variant.

| factor, in the burst | round, 598 samples | idle time, percentage points of a core | kernel and host, points |
| --- | ---: | ---: | ---: |
| two spare shards (8 of 10) instead of three or four (8 of 12) | -8% ± 4 | +1.4 ± 1.0 | -1.8 |
| one spare shard (6 of 7) | -3% ± 4 | +4.1 ± 1.0 | -2.3 |
| none | +13% ± 4 | +5.9 ± 1.0 | -3.2 |
| the 90 validators that confirmed first are the relays | -2% ± 3 | -0.8 ± 0.7 | +0.3 |
| 1.75 times as many groups of relays | +5% ± 3 | +0.5 ± 0.7 | +0.3 |
| the payload is not written to the log | 0% ± 3 | -0.6 ± 0.7 | -0.3 |

With one spare shard the median round fell from 213 to 201 ms, but its 98th percentile rose from 430 to 577: receivers that cannot decode wait for the next proposal and then fetch.

| code at 3,000/s, 37 KB | mean round, ms | 90th percentile |
| --- | ---: | ---: |
| two whole copies (kept) | 59.7 | 91 |
| 2 of 3 | 61.7 | 94 |
| 2 of 2 | 67.2 | 106 |
| one copy, a tree | 64.8 | 108 |

## Design

Every shard already has a relay in each of about six groups. A receiver that still lacks shards a quarter of a round after its first one requests them from relays of another group, at most twice.
So the spare copies cost nothing until they are needed, and the shard format is unchanged.

| choice | reason |
| --- | --- |
| The code is fixed, and does not follow the observed loss. | Attackers could relay until the code is thin, and then withhold together. Requests handle that case at once, and the relay scores end it. |
| The wait grows with the receiver's usual lag of shards. | A slow link would otherwise [fill with second copies](narrow-links.md#faster-rounds-outgrew-a-link-of-20-mbits). |
| The response is charged to the peer's budget for fetches. | A hostile requester gets no byte that it could not get before. |
| No request if more than four shards are missing. | A leader that withholds shards from its relays causes at most eight small messages per validator. |
| The full code below 56 KiB, after a timeout, near a bare quorum and between distant validators | A request costs a round trip, and a loss can then cost a round. The last two conditions [have since been narrowed](network-cost.md). |

## Results

A second run that switched every 2 s had the requests, 19,000/s and fast machines. There the load fits, so a cheaper round is a shorter one.

| code, 1,677 rounds | mean round, ms | 90th percentile | 98th |
| --- | ---: | ---: | ---: |
| the full code | 118 | 162 | 246 |
| two spare shards | 113 | 162 | 223 |
| one (chosen), in two sets of periods | 101, 99 | 142, 146 | 177, 194 |

A wait of 40% of a round before a request gave -3.6% ± 1.6. It stays at 25%, because two such waits would outlast the hedge when relays withhold.
Sending the next leader's whole copy last gave -1.5% ± 1.6, and a third fewer groups +0.7% ± 1.6. In one whole run each, on the same fast machines, `burst` had a p50 and p99 of
240 and 566 ms instead of 270 and 669. That build also has the [change to datagrams](datagrams.md#the-first-timeout), and three of its validators behind slow links did not vote.

`bulrush-sim latency --validators 300`, one seed, in virtual ms. In the first rows, 40 relays begin to withhold together, so no leader avoids them yet.

| scenario | before: round, p50, p99 | one spare shard and requests | no spare shard |
| --- | --- | --- | --- |
| withholding at 14,000/s, first 4 s | 148, 600, 1,105 | 153, 595, 1,185 | |
| the same, from 12 to 16 s | 148, 545, 860 | 111, 405, 715 | |
| `fork-bomb` at 18,000/s, first 8 s | 333, 1,305, 2,010 | 250, 935, 1,870 | 275, 1,050, 1,855 |
| the same, next 8 s | 250, 970, 2,020 | 181, 700, 1,635 | 205, 795, 1,800 |

In `TestLargeProposalsHaveLittleRedundancyAndOutlastWithholdingRelays`, validators fetch 160 units. With the full code they fetch 1,428, and with the thin one but no requests 10,121, with 24 timeouts.

## Wrong guesses

- **Writing each payload once.** We expected a tenth of the kernel's time. Omitting the log's copy altogether saves under one point of a core, so a block store that points into the log was not built.
- **The sync is slow.** Its stage lasts 8 ms at 3,000/s, but a machine waits for its disk for 0.4% of the time. The rest is the turn of the four other validators on the core.
- **Slow machines relay too much.** Late validators are no candidates, so the saturated machines already relayed half as much as the mean.
- **More groups shorten the relays' bursts.** They do, but the leader's machine sends every group's shards first.

## Not built

| idea | reason |
| --- | --- |
| One copy per machine, which its validators pass to each other | It would remove most of the tunnels' cost, but only because the testbed puts five validators on a machine. Independent validators gain nothing. |
| Half-aggregated signatures, 32 bytes less per transfer | A stored block could no longer show each transfer's own signature. |

## Smaller changes

None was timed alone. The shares are those of the testbed's profiles before the change.

| change | share of a validator |
| --- | --- |
| The log's compaction copies the records three times instead of up to eight. | 6% of the allocation |
| The log grows by up to 16 MiB instead of 4. Each step has three syncs and rewrites the era's first batch. | 7 steps instead of about 23 in a burst's first full era, by calculation |
| The search for a connected quorum ends at the quorum, and runs once per 100 ms instead of twice. | 0.3% of the time |
