# An honest validator reported itself as banned

**Found by** an independent tester of the core (a model), once, after it had banned a validator with half of the weight. The tester read the cause in the code.

**Cause.** A ban during a dial ended that dial with the same error as the peer's refusal of the local key.

**Fix.** A local refusal has its own error.

**Test.** `TestBanDuringADialIsNotReportedAsThePeersRefusal`. The race was not repeated on real processes.

**Cost.** None.
