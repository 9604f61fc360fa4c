# Leases in blocks

## Problem

The chain must name one process per validator and era, cheaply enough that a restart costs a few rounds and hostile requests cost little.

## Decisions

| question | options | choice |
| --- | --- | --- |
| Where is the table? | In the last block's header: 35 bytes per validator, 10.5 KB at 300. A summit proof that takes ban credit carries that header, so under attack every client would download it with each proof, about half again as much. Or derived only: then a node that restores a snapshot has no source for it. | The block carries the table after its header, and the header has its hash. Proofs carry only the header. |
| Are outdated or repeated requests valid? | Ignoring them would let a hostile leader make everyone check 64 signatures in each block. | Invalid. One chain has at most one request per validator and era. |
| Who spends a credit? | The first requester alone, or all of them | All requesters that have one, unless over a sixth of the weight asks or the era ends at its usual round. With the first option, 40 validators would have 120 early ends; this way they have that many only if they ask one after another. |
| Does a requester get strikes? | Exempting it in the scoreboard lets a silent leader avoid all strikes by one request per era. | No exemption. Validators move a requester that is not on time to the end of the leaders, so it has no turn to miss. |
| What does an idle network do while a request waits? | Idle rounds make an era without credit last 64 s. | Rounds run at full speed, so it lasts 6.4 s in a small network. The same holds for an era of earlier rules. |
| How long is a suspension? | In eras, 16-round eras would shorten it sixteenfold. | It counts multiples of `era_rounds` in the height, which needs no new state. Credits return the same way. |
| Who decides on an activation? | Before version 2 the proposer did, and one upgraded validator could stall a network. | It is a function of the leases: five-sixths of the unbanned weight, and at least a quorum. A block that says otherwise is invalid. |

[A later change](latency-tail.md) added credits, and made an early end the proposer's choice.

A build decodes the activation of a version that it lacks. It can therefore finish its last era, and say why it stops.

## A minimum era length instead of credits

Credits had a cliff. A key's fourth to twelfth restarts waited for round 64, and later ones for round 256: an estimated 20 s at 300 validators, against a target of 10 s for a standby.
Rounds were also the wrong unit. In a burst or over long distances, 64 rounds take 15 s or more.

Any request may now end an era that has lasted 16 rounds and 2 s of block time. The rule has no state, so the credit counter, its return and the exception for a sixth of the weight are gone.
Honest first leaders advance the block time, and hostile ones can lead it by 1 s in total, so neither can move the limit by much.
Safety does not depend on when an era ends: a grant still takes effect only after a checkpoint.

The cost of a permanent flood, from `bulrush-sim latency --scenario slow-leaders --behaviors lease_flood --duration 30s --windows 3`, with 60 validators and seeds 1 and 2. Ranges cover the six windows, in ms:

| rule | p50 | p90 | p99 | wait for the era's end |
| --- | --- | --- | --- | --- |
| No flood (`steady`) | 110 to 115 | 130 | 165 to 175 | |
| Credits | 115 | 135 to 150 | 215 to 235, and 170 to 190 once they are spent | 16, 64 or 256 rounds |
| 16 rounds alone | 120 | 170 to 185 | 230 to 250 | 16 rounds |
| **16 rounds and 2 s** | 115 | 140 to 145 | 205 to 240 | at most 2 s or 16 rounds |
| 16 rounds and 4 s | 115 | 135 to 140 | 180 to 210 | at most 4 s or 16 rounds |

So a flood now costs for good what it cost for its first 20 s: about a third of the p99, and nothing at the median. A leader that stays just under the limit for complaints costs more.
Over a sixth of the weight could hold the third row before, and no longer can. With 4 s, the goal of 3 s for a restart would be out of reach. 32 rounds without a time would take 10 s between continents.

Two homes that swap roles 20 times, in simulated rounds of about 80 ms, vote 2.7 to 3.5 s after each failure, idle or under load.
If the block time stands still, which takes wrong clocks at over a third of the weight, requests wait for `era_rounds`.

`historycheck` had spent a key's credits to keep an era open while it revealed hidden units. It now uses slower rounds for that step, and reveals them as soon as the stall ends.

## Large blocks

Batches counted each proposal as about 900 bytes, but at 300 validators a block with 64 requests and a table has 16 KB and 64 signatures.
Every scheduled leader may propose, also for past rounds, and the window lets a silent validator hold six such proposals.
When 64 of 300 released theirs together, the next honest bundle had 4.5 MB and 18,241 signature checks, both over the limits of its receivers.
Batches now count those lists, so such proposals are fetched in pages.

In a simulation without CPU costs, 30 of 120 validators released 145 proposals to the next leaders. With requests and tables (1.2 MB), the next 30 rounds
took 2.35 s and the longest 438 ms; without (61 KB), 1.26 s and 184 ms. The bytes grow with the square of the validator count, and 300 were not measured.
Not built: a unit could omit the table, which every receiver recomputes anyway. That would save about two-thirds of those bytes.
