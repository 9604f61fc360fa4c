# One start of the first release deleted the blocks of a migrated home

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The start failed as expected, but had deleted every segment of a pruned home. When all validators tried it, final payments were on none of them.

**Cause.** The ledger's migration left no file that the first release refuses. That release began at the genesis and deleted the segments that did not continue it.

**Fix.** Every start creates the directory `data/ledger/state-18446744073709551615`, before any migration. The first release fails to read it as a state, before it opens
the block store. A file of that name would make both earlier releases advise the removal of the ledger. A home that only the second release has run is protected from its first start of this one.

**Test.** `TestFirstReleaseCannotTakeTheDirectoryForEmpty`.
