# The pool without nonces

## Problem

With nonces, a transfer waited for its predecessors. The pool had four classes (ready, early, parked, unfunded), a memory of expired ids and a file of accepted ids, mostly so that `refused`
could be trusted. It could not be: a refused transfer was still applied later. One invalid row blocked the 989 rows after it.

Without nonces the order is free, but a new hole opens. A block drops an entry that cannot pay its fee, has expired or repeats an id, and such an entry takes space for nothing.

## Decision

One queue in the order of admission, a map by id, and one reservation per sender. `refused` and `unknown` describe one attempt, so the pool may evict a transfer whose funds are gone,
and needs no record across restarts. `expired` comes only from the ledger's replay set or from a seal that was checked against its commit.

| question | options | choice |
| --- | --- | --- |
| What does a leader reserve? | Fees only, as the design said. One transfer of the whole balance then leaves any number of later ones without a fee, and they fill the block for free. | Amounts and fees. |
| Overdrafts | Never order them: simplest, but the sender waits 30 s for `expired` instead of getting `insufficient_funds`. Order them freely: an incoming payment lets one apply, which frees the rest of their fee. | 16 per sender, in a last pass. While one is unexecuted, the sender counts as empty. The worst case is 15 free entries for two fees. |
| Where do overdrafts stand? | In the order of admission. Each node can hold 16 different ones of one sender, and a block takes 16 in all, so they would stay at the head of every honest batch. | Last in a batch, and 256 per pool outside its capacity. |
| The next block's time | A fixed margin of 2 s: no transfer with a shorter lifetime could execute. No margin: anybody fills blocks with transfers that expire just before them. | The second longest of four block intervals, times the unexecuted blocks plus 2. At 300 ms per block, 0 of over 200 entries were dropped. |
| `expired` for an old resend | A miss in the transfer index: cheap, but the index also lacks pruned and damaged blocks, and a wrong answer pays twice. | Rebuild the seal. Otherwise `unknown` with `pruned`. |
| Hex recipients in binary requests | A flag per transfer, or no check. Binary transfers come from programs that hold keys, not text. | Only JSON and protobuf text carry the check. The Go client checks before it signs. |
| Reverse proxies | A response field that says whether HTTP/2 reached the node: wrong for a proxy that speaks HTTP/2 and buffers. | `SubmitBatch` with one request, and an empty stream request as a probe. |
| CORS | Every path. Any page that an operator visits could then read a private node's peers. | Every method but `ListPeers`. |

## Cost

One core of a shared Intel Xeon VM, with a verifier that is nearly free. The versions ran alternately, three times each; every run is listed. Figures are per transfer.

| benchmark | 2bb55a1 | now |
| --- | --- | --- |
| `EntryNode`: admit, forward, remove | 3.35, 3.38, 3.39 µs; 3.1 allocations; 1,322 B | 2.20, 2.44, 2.48 µs; 2.0 allocations; 727 B |
| `Leader`: 300 batches, cold caches | 2.04, 2.09, 2.14 µs; 0.18 allocations; 1,014 B | 2.46, 2.74, 2.77 µs; 0.18 allocations; 1,216 B |
| `Refusal` | 0.87, 1.02, 1.02 µs; 317 B | 0.88, 1.06, 1.11 µs; 89 B |
| `SubmitToFinal`: one node admits, proposes, executes, stores, indexes and reports | 7.10, 7.36, 7.72 µs; 5.2 allocations; 3,944 B | 9.25, 9.26, 9.54 µs; 4.1 allocations; 3,336 B |
| forwarded bytes | 144 | about 140 without a reference |
| request bytes on a stream | 144 | 193 |

The leader's extra 0.6 µs is mostly the look-up in the replay set: 0.5 µs of cache misses in a profile. Only the leader of a round pays it.
The replay set also explains the extra 2 µs of `SubmitToFinal`: three look-ups and one insertion take 22% of its profile. All its ids expire in one second, which is the largest bucket.
At 65,000 transfers/s, one entry node for all of them spends 16% of a core in the pool, beside the signature checks.

In the model of 300 pools at 60,000/s and 45 µs per transfer, throughput is equal (19,340 and 19,370/s), as are the median (2.2 s) and the maximum (11.8 and 11.9 s).
The 99th percentile rose from 4.0 to 4.9 s. That is one run of each on different random traffic, and the cause is not known.

On a devnet of 4 validators and an archive that shared 3 cores with the sender, 50,000 equal payouts of one key, sent as JSON in 8 parallel sequences to all nodes, were final in 1.6 s
and credited exactly once (one run, no faults). One sequence, and `transfer`, `account` and `blocks --follow`, went through nginx 1.31 with only `proxy_pass` set.

## Wrong guesses

- The estimate of an entry's size was first set to its true 82 bytes. The old estimate of 80 had been a tenth too high, and the limits depend on that slack:
  the 99th percentile of the wait in a sudden overload rose from 11 to 13 rounds. With 90 it is 11 again.
- The leader first credited every duplicate of an added id to its forwarder. 40 forwarders that repeated one transfer then had 31,352 entries decoded, against a limit of 1,832.
- The JSON decoder counted braces to bound its memory. References can contain braces, so a valid request could fail. It now skips strings. The request limit rose to 3 MiB, since an indented one outgrew 2 MiB.

## Scenarios of deleted tests

| was | is |
| --- | --- |
| gaps, parking, expiry after 512 rounds | `TestTransferExpiresAtItsSecondAndNotBefore`, `TestRefusalsOfAFullPoolDelayNoAcceptedTransfer`, `TestInvalidTransfersOfASubmissionAffectNoOther` |
| unfunded capacity, a known issue | `TestSendersThatMoveTheirFundsDoNotLimitAnother`, `TestSpentFundsRemoveOnlyTheUncoveredTransfers` |
| accepted ids across restarts | `TestRefusalAfterARestartIsNotTerminal` |
| `stale_nonce`, `nonce_pruned` | `TestOldTransferGetsItsResultInEveryState`, `TestTransferOfAMissingBlockIsNeverCalledExpired`, `TestInvalidSignaturePrecedesExpiry` |

## Settings of leaders and observers in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

A leader omits the ids in the replay set or an unexecuted block, and stops at the set's free capacity. Leaders and pools also omit a transfer that expires within
a recent block interval times two more than the unexecuted blocks, at most a quarter of the window.

A full block is divided in proportion to the backlogs that the forwarders state, so all wait about equally long. The backlogs count for at most 6 blocks,
and each forwarder gets at least half of an equal share. Within a batch, senders take turns for an eighth of the positions, and the oldest transfers get the rest.

| attack | defense |
| --- | --- |
| forged transfers | The forwarder is penalized, and ignored for that leader's next 64 blocks. The leader selects again, so a forgery displaces nothing. |
| unusable transfers | The leader decodes an equal share of a block from each batch, at least 32 transfers, and 3 more for each usable one. |

### Top-ups

Top-ups leave at 50% and 75% of the round estimate after a confirmation, less the round trip to the leader.
One has only new, covered transfers, needs over 1/96 of a recent block, and shares the forward limit with its batch.

### Observers

An observer, or a validator that is not connected to a quorum, sends each transfer to one validator, which admits it like a client's and returns a receipt.

| event | result |
| --- | --- |
| 64 KiB on one connection have no receipt | Further transfers go to another validator, or wait. A batch stops counting after 1 s, or after 10 s while it is unsent. |
| A batch is unsent for 0.5 s | For a minute, that connection queues at most 4 KiB more than it has transmitted in the last 0.5 s. |
| The receipt names transfers for which the pool lacked space | They are sent again. That validator gets none for 50 ms. |
| A transfer is not executed after twice the usual wait, and at least 0.5 s | It goes to another validator. The delay doubles, up to 4 s. |
| A validator of an observer states `catching_up` or `no_quorum` | It gets no transfers for 10 s, unless all do. Those that it holds go to another at once. |
