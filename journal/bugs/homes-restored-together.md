# Two homes that were restored together signed twice

**Found by** the simulator, when a developer (a model) ran one generated scenario with 80 message schedules. Two failed.

**Symptom.** A validator and the only receiver of its last unit are restored from file copies during a partition. After the heal, the validator signs that sequence again.

**Cause.** A [copy](restored-home-signs-twice.md) signs in a stall once every peer states that it holds no further unit. The restored peer's statement was true, but it had lost the unit.
The copy was not even needed: the other validators were a quorum.

**Fix.** The statement of a peer without signing state counts only if the peers with it are no quorum. Otherwise the copy abstains for two eras.
The validator signs in fewer cases than before, so the safety argument is unaffected.

**Tests.** `TestRestoredHolderCannotExcludeALostUnit`, `TestHomesRestoredTogetherDoNotSignTwice`. Against new stalls: `TestChainResumesAfterAllHomesMove`.

**Cost.** If a peer claims its signing state and never signs, and two needed homes were moved after a crash, the stall lasts until `confirm-moved-home`. Such a peer could cause that by silence too.

## What remains

Take homes with a third of the weight, which every quorum needs:

1. They are killed at time t and moved.
2. They are copied at t, exchange further units only with each other, and are all restored.

Every disk and every message after the start is equal in both. So either no network resumes by itself after its killed homes were moved, or the second execution signs twice.
No node holds the first signature then, so nobody is banned. The case is outside the fault bound, and the chain resumes (`TestKnownIssueThirdRestoredTogetherSignsTwice`).
