# Summit proofs, signed outcomes and ban credit

Real runs are `steady` on 300 validators, five to a core, at 3,000/s for 30 s, one run each.

## Problem

A block was final two rounds after its proposal, but its certificate needed a third, and clients waited for that. Plain callers did not wait, and so could get a wrong outcome:
with one flipped bit in its state, a node reported `applied` a round before the certificate contradicted it.

## Options

| Option | Verdict |
| --- | --- |
| Report only certified blocks | Built first, in four lines. It is correct, but costs every plain caller a round, and thresholds under 33% become useless. |
| Send the summit's units with their panoramas | Not built: it proves the block but not its outcomes. |
| Execute speculatively, and attest the commit hash in the next confirmation | Chosen (5297f19). |

A node now reports a block once it has its own summit and a quorum has signed its commit hash. Weight equal to the threshold would meet the promise, but at 10% of four validators
that is the damaged node's own signature.

| Change | blocks/s | p50 | p50 in rounds | p99 |
| --- | ---: | ---: | ---: | ---: |
| Before (7229e24, on other machines) | 10.7 | 391 ms | 4.2 | 703 ms |
| Speculation, attestations, execution after the send; the client still waits for certificates (5297f19) | 10.2 | 407 ms | 4.2 | 715 ms |
| The client takes summit proofs (6efaf4d) | 10.1 | 364 ms | 3.7 | 730 ms |

**Wrong guess:** the gain would be a whole round. It is half of one, because the client already fetched each certificate from the leader that collected it. Now the proof is early,
and the client waits for the entry node's result. The other half needs entry nodes to send speculative outcomes, which only a client with a proof could use. That was not built:
no read shows speculative state. Moving execution behind the send gained nothing measurable at this rate.

## Which claims to attest

A signer cannot know how many others will sign, and attestations count only if they are equal. One claim per attestation would have to guess the level count.
So the attestation lists, for each block that is not yet final, the deepest summit in the proposal's base. A healthy round has one claim of 111 bytes.
In `fork-bomb` 873 of 874 proofs were summit proofs, and in `outage` 1,611 of 1,613 (31041bc).

With witness steps, the top level may be a witness, and then the certificate comes as early as a proof could. Validators that confirm on time with false attestations can also
leave a block to its certificate, because the leader's wait counts their units. That restores the old latency, and was left.

## The proposer

The proposal counts as the proposer's top-level unit; otherwise four validators could never prove 33%. But the proposer does not sign the attestation. As first specified, a weight of 5% could
attach any commit to a proposal of an honest validator of 70%. The threshold is therefore also limited by the weight that attested. With that limit removed, the simulator's forgery succeeds in 5 of 40 runs.

## Delivery

A proof has 25 KB. At 3,000/s through 300 entry nodes, nearly every transfer of a block has another entry node, so one proof per stream and block would be about 50 MB/s for one client.
A client with few streams or transfers gets proofs in its streams. A busy one requests the next block's proof once, from the leader that is collecting it.

## Ban credit

With 20 banned, one level takes 219 signers instead of 249. The proof then carries the previous era's last block, about 1 KB, which the era id already covers.
Certificates take no credit: every quorum reaches 33%, and their format stays.

It pays when validators are absent too. These are p50s from `bulrush-sim latency --era-rounds 64` with seeds 1 to 3, with `GetBanCredit` as it is and returning 0:

| Scenario and window | With credit | Without |
| --- | ---: | ---: |
| `fork-bomb`, 150 validators, 12 to 24 s | 195-205 ms | 200-210 ms |
| `outage`, 90 validators, 7% banned and 7% stopped (10 to 15 s of 40) | 135-155 ms | 150-175 ms |
| The same with 23% stopped (25 to 30 s) | 195-240 ms | 240-310 ms |

## Checks

Conflicting finality is too rare in random runs to expose a wrong proof. So the simulator recomputes each released proof's threshold naively from the units, and does the same for forgeries
made from it. Most planted errors then fail within ten runs; the missing check of a signer's intermediate votes needs about a hundred ([simulator.md](../../docs/simulator.md#planted-bugs)).

## Settings of certificates and attestations in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

- While certificates pause, a node also searches the downsets of units that name a higher finalized block and lack some of its evidence. A summit there counts.

A certificate needs units that name the same block. So a validator whose `finalized` would pass a multiple of 16 first names the highest such height, unless the era ends.
Those certificates take late signers for 256 heights, and all others for two. After three rounds without a certificate, it also stops at the highest block that over half of the weight has named.

- The list depends only on P's downset. From P's majority block down to, but without, P's finalized block, each block gets the k with the lowest q for 33%.
  A block is listed only if its k is higher than that of the blocks above it. In a healthy round that leaves one claim, with k = 1.
- A validator omits a claim unless it has executed X and its ancestors and, if it is in S, all its units from its entry in the base to this confirmation support X.
- P and the confirmations by members of S are level k. With the commit, they prove X to a client one round before its certificate (format).
  The proposer does not sign the attestation, so the threshold is also at most `B` plus the weight of the other signers.
- If a proof at t1 conflicts with a summit, certificate or proof at t2, the Byzantine weight is at least min(t1, t2).
- A false attestation is neither invalid nor an equivocation. So a proof never advances `finalized`, ends an era or raises a validator's threshold.
  A node releases one only after it has synced its own units in it.
- A node serves a block's first proof of 33% at once, before it logs the proof or executes the block; a collector does so before it proposes. Every signer has synced its unit, so no crash can undo the block.
