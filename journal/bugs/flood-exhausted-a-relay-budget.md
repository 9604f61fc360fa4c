# One validator could exhaust the relay budgets of others

**Found by** a developer (a model), in a review of [routed probes](pause-stalled-a-line.md). It was shown in a test of one replica, not on real processes.

**Symptom.** A hostile validator's flood makes a relay drop other validators' requests. On sparse links, that delays their start, or their confirmation after a pause.

**Cause.** The budgets of a target, a next hop and a requester are shared, and no larger than that of one sender. A relay could also replay one signed request to exhaust its requester's budget.

**Fix.** A sender of at most 3 messages a second may overdraw a shared budget. The deficit is limited to 32 messages and is repaid first, so the sustained rates are unchanged.

**Tests.** `TestFloodDoesNotExcludeAnotherPeerFromARelayBudget` fails for all three budgets without the fix. `TestReservesOfManySendersAreLimitedTogether` covers the limit.

**Cost.** A peer can cause a burst of 64 signature checks instead of 32.

**Colluding senders**, from `800 / n` of them on, could still hold the deficit at its limit. Its second half now charges a sender's share, which holds 16 messages and refills at `1 / n` of the rate.
The less of its share a sender has used, the further it may overdraw. `TestColludingSendersDoNotExcludeAnotherPeerFromARelayBudget` fails without that for 3, 10 and 99 colluders among 300.
During such a flood, an honest sender gets about 15 messages, and then one every 38 s, per relay and target. A source's burst is now 64 too, or the relay could drop the response to a request that it had let pass.

**What remains.** A routed probe shares its budget with all traffic of its previous hop, because a relay verifies no source (`TestKnownIssueProbeSharesItsBudgetWithAForwardedFlood`).
A budget per source would need a signature check at each hop, which was not tried.

**The rest of the review** found no defect. An observer's probes are not handled, a message causes at most one per hop, and a confirmation needs the responder's signature over the requester's nonce and time.
