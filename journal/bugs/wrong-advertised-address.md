# An observer never left a wrong advertised address

**Found by** an independent tester (a model), by reading the code.

**Symptom.** Once a validator had advertised a wrong address, an observer stored it and never reached that validator again, even after the operator corrected it.

**Cause.** An address is learned only from a connection, and validators do not dial observers.

**Fix.** Every fourth failing dial goes to the address in the genesis, unless the operator has pinned one.

**Test.** `TestObserverFallsBackFromAWrongAdvertisedAddress`.

**Cost.** A validator that has moved and is down is found one dial later in a quarter of the cases.
