# A node kept the first valid transition, however light

**Found by** independent tests of the core, the clients and the peer protocol. An archive that was down in the first era of an epoch stayed at 41% while its peers had 66%. So did a new node whose first response came from a faulty validator that had removed signers. No proof from such a node exceeded that threshold again.

**Cause.** Only a certificate of the epoch's first era raised a transition, and no node requested a known epoch again.

**Fix.** While a transition is below 66%, a node sends its thresholds to one validator after another, and one that has a heavier transition responds with it. The interval doubles from 0.1 to 5 s. The store takes only a transition that verifies, is heavier and certifies the stored block.
Screening the first response would not do: a light transition is valid, and honest nodes hold it too for a while. The request for epochs could not be reused, because it also states the sender's epoch.

**Cost.** Two optional message kinds, which 0.5.0 ignores, so only upgraded peers repair. A transition that nobody can raise causes one request every 5 s for good, with one byte per later epoch.

**Tests.** `TestNodeThatMissedTheFirstEraFetchesTheHeavierTransition`, `TestOnlyAHeavierTransitionOfTheStoredBlockReplacesOne` and `TestOnlyRequestedTransitionsAndLimitedRequestsAreHandled`.
