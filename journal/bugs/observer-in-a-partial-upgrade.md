# A new observer started slowly in a partial upgrade

**Found by** an independent tester of operations (a model), on real processes.

**Symptom.** With 14 of 45 or 18 of 60 validators upgraded, a new observer was unready for up to 93 s after its start.

**Cause.** It needs the statements of over a third of the weight, or must have met that weight with an earlier version.
It replaced only peers of earlier versions, so its search stopped at four upgraded peers, until the next rotation 10 s later.

**Fix.** One connection continues the search, until two-thirds of the weight are known to be upgraded or a validator connects a second time.

**Tests.** `TestObserverWithUpgradedPeersSearchesWhileAnExemptionIsPossible` fails without the fix. `TestSearchKeepsAnUpgradedPeerThatConnectsAgain` covers the limit.
With 14 of 45 real validators upgraded, three starts took 23 to 62 s before. Afterwards, six of twelve took under 4 s, and the others 13 to 23 s.

**Cost.** Up to one more handshake per validator, from an observer that is unready.

**What remains.** The search starts at the first peer of an earlier version. An observer first dials four adjacent validators, so after an upgrade in their order it often has none.
The longest such start took 33 s (`TestKnownIssueObserverOfTheFirstUpgradedValidatorsWaitsForARotation`). An earlier search was not tried, because it would also run in fully upgraded networks.
