# A node that repaired its ledger responded `halted`

**Found by** an independent test of the operator's tools. A statement met a damaged ledger file and failed with `halted`, but the archive served it a second later.

**Cause.** Reads and submissions gave one reason for a closed and a damaged ledger. The node rebuilds a damaged one by itself.

**Fix.** A damaged ledger gives `catching_up`. A closed one, as in a shutdown, still gives `halted`.

**Test.** `TestOnlyAClosedLedgerIsCalledHalted`. The original case gives `catching_up` in 4 of 4 trials.
