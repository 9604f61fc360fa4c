# A key rotation lost a validator's address, and stranded its downstream observers

**Found by** an independent test of governance.

**Symptom.** A node that was offline during rotations discarded the working addresses of moved validators, and dialed those of the genesis for good. An observer refused the new key of its upstream.

**Cause.** The address book and the upstreams identified a validator by its consensus key.

**Fix.** `membership.ListValidatorKeys` gives all keys of a validator, which its name and registered address identify. An index does not, because an addition reuses it.
The address book takes the entry of the newest key that has one, and an advertisement deletes the entries of earlier keys. `addresses.json` keeps its format.
An upstream has its validator's newest key. If an operator has listed that too, the older entry stays as it is, since two connections to one node would replace each other.
A removed validator keeps its last key, with which it can serve as an observer.

**Cost.** A process that still runs with the retired key is no longer accepted as that upstream.

**Tests.** `TestAdvertisedAddressOutlivesARotation`, `TestUpstreamHasTheNewestKeyOfItsValidator`, `TestObserverFollowsItsUpstreamAcrossARotationAndTheRemovalOfIndexZero`.
