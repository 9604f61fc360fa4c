# Top-ups, provisional results and early proofs

## Problem

On 300 validators, five to a core, the median from a submission to a checked proof was 284 ms, or 3.9 rounds of 72 ms. Two waits were not part of the protocol.
Times are after a leader's broadcast:

1. Half of the validators had forwarded at 25 ms, and the next leader built at 56 ms. What arrived in between waited a whole round.
2. The collector held a block's summit proof about 55 ms before entry nodes reported that block, and only that report had the Merkle paths.

## Result

`bulrush-testbed run` with 25 validators on 5 cores of a busy machine, 3,000/s for 12 s and `consensus.min_round=60ms`. The three builds differ only in these
changes and ran in turn. The checker found no violation. Times are in ms, one figure per run.

| build | `steady` p50 | `steady` p99 | `fork-bomb` p50 | `fork-bomb` p99 | cores per validator, `steady` |
| --- | --- | --- | --- | --- | --- |
| neither | 236, 236, 248 | 281, 282, 939 | 241, 253, 242, 241 | 446, 477, 439, 439 | 0.072 to 0.074 |
| top-ups | 199, 197, 194 | 253, 249, 243 | 198, 240, 208, 197 | 582, 431, 436, 395 | 0.080 to 0.083 |
| and early results | 136, 141, 135 | 201, 202, 203 | 170, 248, 181, 167 | 379, 657, 402, 383 | 0.081 to 0.087 |

So top-ups gain 35 to 40 ms, and early results a further 60 ms in `steady` and 30 ms in `fork-bomb`. A linter shared the cores during the second round of `fork-bomb`,
which is why there is a fourth. Early results were not measured without top-ups.
In single runs, both together took p50 from 112 to 83 ms at the default `min_round`. At 15,000/s both builds saturated the cores, at 13,200/s.

These rounds mostly wait for `min_round`, which favors both changes: the leader builds late and holds its proof long before that. The gain at 300 validators is probably smaller.

## Top-ups

| option | verdict |
| --- | --- |
| The leader requests them | Not built: twice the messages, at the node that sets the pace. |
| Send the whole batch again | Not built: up to three times the bytes, and the leader loses the signatures that it has checked. |
| Continue the batch's compact encoding | Not built: after a lost or halved batch the leader would decode garbage and penalize an honest validator. |
| Separately encoded parts, at 50% and 75% of the round estimate | Chosen. By the timeline above, they arrive in about 90% and 45% of the rounds. These times were not tuned. |

A message costs the leader about as much as it gains for two transfers of a block of 200. A fixed minimum count would fail at higher rates, where all 300 nodes reach it.
So the minimum is a share of a recent block, 1/96: the top-ups of a round cannot exceed 96 at any steady rate, and a single transfer on a quiet network still gets one.

Only a validator that leads this round or the next keeps a top-up. A leftover would count as pending for eight blocks, and shorten that node's timeouts on an idle chain.
A late top-up costs nothing, because each batch is computed anew from the blocks. `PreparePayload` checks each part once, as soon as 64 transfers are new.

## Early results

An entry node sends positions and paths after its speculative execution, with the leader two rounds after the block. The client leaves one request there, over a round ahead.
That leader serves the proof from the `Advance` in which it reaches 33%. The client used to know only the validator indexes of its entry nodes, so it now asks every node once.

**Why an unlogged proof keeps the promises.**

- *P1, P2.* The client checks the same proof and the same kind of path as before. A path from a lost block does not lead to the proved root.
- *Durability.* Each signer synced its confirmation, with the units and payloads below it, before sending it. The proof is built before an `Advance` signs anything, so that holds for the node's own unit too.
  The summit lemma then binds every later vote, whatever the collector loses. The simulator cuts the power of all nodes when an early proof exists and no node has logged one.
- *P3, no retraction.* An early proof raises no height and changes no other response. After a restart, `GetCommitChain` waits for that height; it never denies it.
- *P4.* Only a proof of 33% or more, above the known equivocation and of the node's own commit hash, is early, and it is served only up to its threshold.
- *Read index.* The proof's signers are a quorum, and each had synced a vote that supports the block. A read that starts later gets statements of a quorum, so one honest
  signer states at least that height, and the read waits for it.

**Hostile nodes.** A provisional result stops no timer and causes no penalty, since a lost block looks like a lie. An attempt takes three, and a height causes at most three calls, one per entry node.
The earlier request for the next proof still ran beside that call, so a silent collector left the latency as it was. [One query](client-size.md) now does both.

## What failed

- With early results, the final results belong to closed attempts, and those had triggered the request for the next proof. They now trigger it anyway.
- A look-up right after an early result would find the transfer at no node. The client now repeats a negative look-up once the node has that block. Plain JSON reads can lag a round behind such a client.
- The hedge delay follows the lower latencies, so `steady` now hedges 17 to 191 of 36,000 transfers, where it usually hedged none.
- One simulator test had a single read that began at a lagging node, by chance, and the timers of top-ups removed it. Four added runs now begin every read in that state.
- A block that needs two summit levels has a later collector than the one that is named. That may explain the smaller gain in `fork-bomb`; it was not traced.
- A client with up to 4 streams or 16 open transfers gets no early results. It rarely has the collector's URL.
