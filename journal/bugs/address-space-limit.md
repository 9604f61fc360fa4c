# The ledger did not open under a limit on address space

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Under `ulimit -v` of 8 GiB, a home of the first release failed with `cannot allocate memory`.

**Cause.** The address table was mapped for the largest possible account count: 9 GiB.

**Fix.** If that fails, the ledger maps twice the table's size, and at least 256 MiB. A node that outgrows this stops with an error that names the limit.

**Test.** `TestLedgerOpensUnderALimitOnAddressSpace`.
