# A change that a cut-off validator held was reported as refused

**Found by** an independent test of governance. One validator accepted a removal just before it was cut off. Another refused it with `no_active_quorum`, and it applied after the partition.

**Cause.** Every error of a change was called a refusal, but some depend on the node's view. Activity changes, a churn period ends, and a node that lags lacks a sequence number, a key or a free name.
[Earlier fixes](paused-validator-accepted-a-refused-change.md) made nodes share their pending changes, which a partition prevents.

**Fix.** `Refusal.IsFinal` holds only if no later state can admit the change. Any other error is `change does not apply now`, with the code `failed_precondition` in the API, and `submit` adds the time until which another node can apply the change.
A client of 0.5.0 retries that error and then reports a change that has not taken effect yet, which is true. A new client also corrects the three temporary causes of an old node.
An independent test then read that a node answered a change with success and dropped it, if that had expired by its clock or had a rival with a later expiry. Both are now such errors too (`TestChangeThatExpiresInAStallNeverApplies`).

**Not chosen.** A notice of the refusal can arrive after the change's block, and gives each validator a veto. A delay does not help against a longer partition. A block that records the refusal needs a new format, and a stalled chain has no blocks.
Accepting every such change would keep each mistaken removal pending for a week.

**Tests.** `TestNoLaterStateAdmitsAChangeAfterAFinalRefusal` checks random changes against every state of random histories. `TestChangeThatACutOffValidatorHoldsGetsNoFinalRefusal` is the original case, and `TestPendingChangeIsNotReportedAsRefused` covers the API and the command.

**Cost.** `refusal_cause` no longer has the temporary causes. The message of the error names them.
