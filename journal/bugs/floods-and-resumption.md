# Floods that delay a resumption beyond 10 s

**Found by** campaigns of `bulrush-sim run --suite attacks --validators 300 --until-resumed`. It is fixed by the [flood guard](../decisions/packet-floods.md), apart from seeds that also have [equivocating leaders](private-proposals-delay-a-resumption.md).

**Symptom.** These seeds have no final block within 10 s of the heal. In each, five honest validators share a core, and the flood begins while the network starts.

| seed | flood | cause |
| --- | --- | --- |
| 2300074 | 50 `request_flood` | Receiving small packets saturates the cores before any budget applies. |
| 8300007 | 162 light validators with `old_payload_requests` | The same, and the refusals cost twice as much again. |
| 6300126 | 98 `evidence_flood` | Bundles above the cost limit got no penalty from a starting node, or for a later round. Starting nodes also repeated their requests to busy peers every second. |

A later campaign, without `--until-resumed`, had 2 late seeds among 30: 91000016 (48 `request_flood`) and 91000007 (32 `packet_flood`, 37 `signature_flood`). Both share cores and have other attackers too; their cause was not traced.

At commit 289ea0f, 3 of 30 seeds at 300 validators resumed later than 10 s: 94000005 (48 `signature_flood`), 94000011 (27 `packet_flood`) and 94000023 (98 `old_payload_requests`).
Each has five nodes on a core. A later run of that commit split their CPU time by second and by purpose:

| seed | finding |
| --- | --- |
| 94000011 | The flood's packets take 39 to 49% of the cores during the start, and over 90% from the eighth second on. Without that flood the seed resumes within 6 s. |
| 94000023 | Packets to the attackers fill the cores. In four seconds, steps begin that need ten for them, and 112 of 202 honest nodes never finish their start. That resembles seed 8300007. |
| 94000005 | After the start the cores average 31 to 79%, and 5 rounds pass without a final block. Its cause is still unknown. |

At commit 2692b57, seeds 95000007 (`old_payload_requests`) and 95000018 (`shard_flood`) were late too, with five nodes on a core. They were not traced.

It also occurs at 100 validators. In seed 94000287, 35 validators run `old_payload_requests` beside `twins` or `private_proposals`, and all nodes restart just before the heal.
With the limit raised, it resumes after 12.4 s and 5 rounds, with 928,000 payload requests and the cores 89% busy. Commit f49b33a exceeds 10 s too.
Without the flood it takes 7.3 s, and with a core for each validator 2.1 s, in one run each.

**Fixed parts.**

| change | test |
| --- | --- |
| The cost limit applies to every decoded bundle, and a starting node decodes what the sender's work budget covers. | `TestUnusableBundleAboveTheCostLimitDisconnectsItsSender` |
| Start-up queries and registrations are repeated only 0.5 s after the last response. That costs a lost request up to 2 s more. | `TestBusyStartRepeatsFewRequests` |

Seed 6300126 takes 12.3 s with only the second change, and 10.7 s with both.

**Failed attempts**, one run each, none kept:

| attempt | result |
| --- | --- |
| One refusal a second for each of 300 peers | 8300007 reached round 3 instead of 1 in the 10 s. |
| Start-up repeats every 3 s, with that limit | 2300074 did the same. |
| A penalty of 15 s for a bundle above the limit | 6300126 took 10.4 s. |
| Dropping every request of the attackers on arrival, which no node could do | 2300074 stayed in round 0: the packets alone fill the cores. |
| Disconnecting a peer above 10 requests a second, with a burst of 30 | 2300074 reached round 2, or round 5 with a lasting debt. An honest validator that fetched after its restart was disconnected too. |

**Fix.** A packet costs CPU time before the node can judge it, so flooders are disconnected. A reserve for all peers spares the honest validator that the last attempt hit.
Seeds 94000005 and 95000013 also showed every node querying every other for a read index, 2 s after its start. That renewal [now waits](../decisions/start-up.md) while no block arrives.

**Tests.** `TestPacketFloodersAreDisconnectedAndPacedOnesAreNot` and `TestLongPacketFloodDoesNotDelayTheResumption`.
