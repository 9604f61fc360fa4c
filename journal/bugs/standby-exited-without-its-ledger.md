# A standby exited at every start after a loss of its ledger

**Found by** an independent test of the core (a model), on real processes. 0.5.0 has it too.

**Symptom.** `read block 1: not stored`, in a standby whose blocks had a gap, as after a snapshot restore.

**Cause.** The ledger began again at height 0, while the log gave the store a certificate beyond the gap. A standby follows certificates from its start, and searched their blocks for evidence.
An observer had a check against that, and a validator that follows the chain had its own copy of the condition without it.

**Fix.** Both use one function.

**Test.** `TestValidatorFollowsNoCertificateAboveItsLastBlock`.
