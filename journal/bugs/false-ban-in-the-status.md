# An honest validator reported that it was banned

**Found by** an independent tester of the core (a model), once, on real processes.

**Symptom.** After a validator with half of the weight was banned, an honest one reported `halted`, because that weight "refuses this validator's key".

**Cause.** A dial that is in progress when the node bans its target ends with the node's own refusal. The status read that as the peer's.

**Fix.** A local refusal has its own error, and the refusal of a peer that this node has banned does not count.

**Tests.** `TestBanDuringADialIsNotReportedAsThePeersRefusal`, `TestRefusalOfABannedPeerIsNotReported`. The race was not repeated on real processes.

**Cost.** None.
