# Fork admission under attack

Figures are from a 32-core AMD EPYC (Zen 5) VM, shared with other jobs. Gaps and resumption times are virtual time; the simulator charges nothing for CPU.

## Options

| option | verdict |
| --- | --- |
| Store every valid fork that something cites, as the paper's basic protocol does | Measured below: one layered bomb exhausts the memory cap. |
| The paper's Limited Naivety Criterion | Not built. It needs a unit's whole downset before it can refuse the unit, and allows about n forks per round. |
| First chain, endorsed tips and the window (A1, A2, V5) | Chosen. At most `K * n` forks per equivocator in total ([threat model](../../docs/threat-model.md)). |

## The layered bomb

`BULRUSH_BOMB_TESTS=1 go test -v -run LayeredBomb ./internal/sim`: 104 validators, 33 colluders, one era, 3 s. The attacker's uplink is 10 GiB/s.
Admission is removed by `go test -overlay`, so the node has no switch for it. The heap is that of all nodes and the bomb together.

| admission | forks signed | units stored, 71 honest nodes | bytes fetched, 71 honest nodes | live heap (cap 768 MiB) |
| --- | --- | --- | --- | --- |
| on | 16,382 | 171,494 | 50.02 MB | not measured |
| on | 131,070 | 171,494 | 49.98 MB | 385 MiB at most |
| off | 131,070 | | | 1,006 MiB, 250 ms after the attack began |

With admission no fork is stored. Each node fetches about one page of 512 forks, finds the evidence in it and refuses the rest.

## Campaign

`bulrush-sim run --suite SUITE --validators N --count C` at commit f0493e2. A run passes after two era changes, once its attacks have taken effect and every honest validator holds each record.
`withhold_relay`, `bad_catchup` and `invented_tips` act only on a request or on evidence, so in `attacks` their effect is counted but not required.

| suite | validators | seeds | failed | most stored forks of one validator | longest finality gap of a run, median / maximum |
| --- | --- | --- | --- | --- | --- |
| `attacks` | 4 to 40 | 101,000 | 16 | 161 | includes partitions |
| `attacks` | 300, pipelined | 10 | 0 | 30 | includes partitions |
| `hostile-mix` | 300 | 45 | 0 | 1 | 0.44 s / 1.1 s |
| `deep-forks` | 300 | 45 | 0 | 640, of a bound of 1,800 | 0.55 s / 7.2 s |

The first 100,000 seeds took 14 minutes on 6 cores. Each of the 17 behaviors took effect in at least 6,300 of them. No run broke a safety check.

### Resumption failures

Later changes to fetching altered the schedules, so `--suite attacks --count 101000` was run again, before and after the four changes below.

| failure | at commit 6d86c68 | with the changes |
| --- | ---: | ---: |
| No new final block within 10 rounds | 13 | 3 |
| No new final block within 10 s | 8 | 7 |
| Deadlock after the first new final block | 1 | 0 |
| An attack left no evidence | 3 | 0 |
| total | 25 | 10 |

No run broke a safety check. With the changes, `--suite faults --count 20000` has no failure.

| seeds | cause | change |
| --- | --- | --- |
| 13317, 21872, 43412 and others | A bare quorum healed at an era's last block. It needs one summit of up to seven levels for the checkpoint, and another for the next block. | Full rounds across the era change, below 72% active weight and up to 64 validators. |
| 74374 | Validators waited for an incomplete window collection for an earlier unit, whose request was never repeated. | It is repeated after 4 s without a quorum. This change alone fixes the seed. So does the first, so no test covers it. |
| 15354 | Payload requests went to random voters, 2 s apart, and attackers withheld the payload. | After 4 s without a quorum the voters are asked in rotation. |
| 8558, 81302, 98010 | The attacker's replica halted before an honest node held evidence. | A halted `late_forks` or `forked_proposals` attacker sends two forks of a round-0 unit in each later era until it is banned. |

The limit of 64 validators is an estimate, not a measured optimum. At 300, a full round takes about 2.5 s on real machines and a pipelined one 0.25 s,
so full rounds would meet the round limit and exceed the time limit. Larger networks later got [a cheaper second level](resumption.md#large-networks).

Ten failures remained at that point. [resumption.md](resumption.md) has their causes and fixes; 100,000 fresh seeds then had no failure.

| seeds | failure |
| --- | --- |
| 23303, 67116, 84458 | No new final block after 11 rounds, within 4 s. |
| 5439, 9428, 55591, 68581, 98629 | No new final block after 10 s. In 5439 and 98629, rounds wait for several successive timeouts while equivocators are exposed. |
| 67082, 72716 | The same failure, before the first final block of era 0. These two passed before the changes. |

## Bugs

| symptom | cause | fix |
| --- | --- | --- |
| A node with a threshold of 10% lost a reported block in a power loss. | Recovery refused to execute at 10% again, because evidence had reached that weight since the report. | Recovery executes up to the logged height first. |
| No block for 10 s. | A peer that answered with an empty, incomplete page was asked again for ever, as if it were collecting endorsements. | Peers take turns, and an honest peer answers when its collection is complete. |
| A fork took n requests to arrive. | Peers took turns, and each first request only started that peer's random delay before a collection. | The first delaying peer is asked up to four times. |
| An observer stayed at height 1 for good. | It preferred peers that had pruned nothing, and only stale attackers qualified. | Every fourth request ignores the claims. |
| A returning validator restored snapshots for ever. | 37 of its 38 peers were attackers with little weight, and peers were drawn by count. | Half of the draws are by weight. |
| Ten request flooders stopped all rounds. | Their budgets summed to 4.8 MB/s, on uplinks of 2 MB/s. | A quarter of the rate and a shorter burst. |
| The bomb cost 274 MB of fetches instead of 50. | Its builder never equivocates itself, so nodes kept asking it. | A peer that sends over 64 unadmitted forks is avoided for a doubling time. |
| One tip collection uploaded 3 to 8 MB at 300 validators. | Each request carried the evidence for every tip. | The first request omits shared evidence: 1.7 KB a request instead of 11.5 in `deep-forks`. |
| 15 of 5,000 seeds took over 10 s to resume. | Partitions and hostile leaders doubled each timeout to 4 s, like congestion. | The doubling stops at 1 s or 14 ms per validator, whichever is more. |
| 17 forks were counted against a bound of 16. | The count was outside the first chain, which need not be the one that a quorum backs. | It is outside the longest chain. |

Reading the code found one more: pending duplicates and far-future units each cost a signature check. Both are now dropped before it.

## Wrong guesses

- The first bomb did no harm even without admission. The attacker's own 13 MB/s uplink was the limit.
- Over 1% of the first runs failed because the attack stopped: an attacker runs the real replica, which halts when it sees its own fork.
- Private chains that arrived after a witness were exposed before most nodes had cited them. They now arrive just before one.

## Settings of admission in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

A proof is the endorsed set and the body hashes from the unit to its tip, so its size does not depend on the era's length. A node keeps each proof and passes it on.
An endorser ignores a page that starts above twice the round after its highest. Stored sets without a page cover a whole chain, and are no longer endorsed.

- Only a collector takes unsolicited units into its DAG, unless the links are sparse.
- On seeing two conflicting headers, a node disconnects their signer at once and sends the pair to the next leader. It records the evidence once
  that leader's proposal lacks nothing else, or after 3 rounds, or in a stall. All nodes then close the first chain at the same unit, and no tip is needed.
  A node that is still fetching the era's units records it where the responses have it.
- A node collects endorsements only when a request needs them, and only as a recent leader, as a *volunteer*, or in a stall as or for a collector.
  The volunteers are the first eight leaders of round 1, and about eight random validators in each attempt of a stalled round.
- Any other validator signs its tips and *offers* them to the collector that needs its units. The collector has all offers endorsed as one set.
  An endorser that knows another tip of a signer returns it, and the collector starts again without that signer.
- After a forked proposal the next collector waits for all offers. Its request and its collection each restart the timeout, at 2.5 `T`.
- A validator requests a window certificate after two timeouts, and signs one only if its round or the last has had two.
