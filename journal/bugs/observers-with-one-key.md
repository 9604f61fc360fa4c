# Two observers with one key evicted each other

**Found by** an independent tester of request histories (a model), on real processes.

**Symptom.** After a home was copied, one of the two observers took 5 s per transfer and reported `no_quorum` in a healthy network.

**Cause.** A slot belonged to a key, so each connection replaced the other observer's.

**Fix.** An observer signs nothing, so a shared key is harmless. A slot now belongs to the key and the process, which the preamble already identifies.

**Test.** `TestObserversWithOneKeyGetASlotEach`.

**Cost.** After a power loss, an observer's stale connection holds a second slot until the validator detects it.
