# A proposal of a new key crashed a validator

**Found by** seed 888 of the simulator's suite `changes`.

**Symptom.** An honest validator panicked with "slice bounds out of range [:-1]" in the first round of an epoch.

**Cause.** A validator that completes an epoch orders the leaders of the next first round without the new keys, which have no lease yet. After a power loss, a new key resumed its wildcard and proposed. Once a third had cited that proposal, the validator followed it, and used its rank of -1 as an index.

**Fix.** A proposer without a rank gives no sample of the delay, and no complaint.

**Test.** `TestProposalOfANewKeyInTheFirstRoundIsFollowed`.
