# Damage that a peer found in an old snapshot cost the whole ledger

**Found by** an independent tester of the operator's tools (a model), by reading.

**Symptom.** A checksum mismatch in a file of an earlier state set the intact newest state aside too, also on its only holder.

**Cause.** The error did not say which states use the file.

**Fix.** If only earlier states do, the node removes that file and starts again, which drops those states. An unreadable page or a wrong chunk hash names no file, and still causes a rebuild.

**Test.** `TestDamageThatAPeerFindsInAnEarlierStateDoesNotCostTheNewest`, on the ledger alone.
