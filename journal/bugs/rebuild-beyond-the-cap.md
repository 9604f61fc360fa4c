# The rebuild of a ledger exceeded the disk cap

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With a cap of 72 MiB, `data` grew from 48 to 89 MiB.

**Cause.** [The rebuild](ledger-rebuild.md) keeps the damaged files, and nothing reserved their space. A ledger at height 0 lets no block be pruned.

**Fix.** Pruning reserves the space of a second ledger. If the cap still has no room, the node stops and names the cap that it needs. It does not delete the damaged files, which may be the only copy.

**Test.** `TestLedgerIsNotRebuiltBeyondTheDiskCap` covers the refusal, but not the reservation.

**Cost.** Blocks get about 90 bytes less per account, and a node with a smaller cap needs its operator for a rebuild.
