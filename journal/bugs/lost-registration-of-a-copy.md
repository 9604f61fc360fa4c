# A copy never repeated a registration that a peer had lost

**Found by** an independent tester of signing (a model), on real processes, in the fix for [a reconnection before the registration](relayed-start-up.md).

**Symptom.** A home is moved after a crash. A peer without a direct link registers its start, and then loses its signing state. All validators run, and the chain stalls until the copy restarts.

**Cause.** The copy needs an inventory of every peer that names its start, but sent no further request to a peer that had accepted it once.

**Fix.** It repeats the request, directly and through a relay, while a peer's inventory lacks the start. The conditions for signing are unchanged.

**Test.** `TestCopyRepeatsARegistrationThatAnInventoryLacks`.

**Cost.** Up to three requests a second to such a peer, in a stall.
