# A key rotation stopped a validator whose `node.key` is mounted

**Found by** an independent test that followed the bug reports of similar systems.

**Symptom.** At the rotation, and at each later start, the node exited with `device or resource busy`.

**Cause.** The rename of `next.key` over `node.key` was fatal, and no rename replaces a mount point.

**Fix.** The node signs with `next.key` in either case. If the rename fails, it warns at each start that the retired key is still there.

**Still open.** A standby without `next.key` becomes an observer, and a `next.key` that arrives after the change needs a restart.
A home that has observed in between has lost its home id, so in a stall its new key needs a rebuild: `TestKnownIssueHomeThatHasObservedNeedsAnOverrideForItsNextKey`. No fix was tried.

**Test.** `TestNextKeyIsUsedIfTheKeyFileCannotBeReplaced`.
