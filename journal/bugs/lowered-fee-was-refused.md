# A node refused the lowered fee that it had announced

**Found by** an independent test of the clients. Directly after the change, a node refused the new fee with `fee_too_low`, which permits no retry. The Go client took it for faulty, and `transfer` failed with `invalid_proof`.

**Cause.** The pool took the new fee only at the epoch's first block, but clients take it from the transition. The client allowed only for a raised fee.

**Fix.** The pool admits the lower of both fees, and such a transfer is ordered from the epoch's second block on. If an earlier epoch had a higher fee, the client treats that refusal as one of a node that is catching up.

The first fix left a window, which a second independent test found: the API announced the fee of an epoch whose record was not synced yet, and the pool knew only the synced ones. With a sync of 50 ms, 5 of 6 changes showed it. `GetTransferParameters` and the faucet now use the durable epoch.

**Tests.** `TestLoweredFeeIsAnnouncedOnlyOnceItsEpochIsDurable`, `TestLoweredFeeIsAcceptedBeforeTheFirstBlockOfItsEpoch`, `TestNodeBeforeALoweredFeeIsNotTakenForFaulty`.

**What remains.** A node that has not stored the transition yet still responds with `fee_too_low`.
