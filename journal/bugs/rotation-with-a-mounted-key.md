# A key rotation stopped a validator whose `node.key` is mounted

**Found by** an independent test that followed the bug reports of similar systems.

**Symptom.** At the rotation, and at each later start, the node exited with `device or resource busy`.

**Cause.** The rename of `next.key` over `node.key` was fatal, and no rename replaces a mount point.

**Fix.** The node signs with `next.key` in either case. If the rename fails, it warns at each start that the retired key is still there.

A home that lacked `next.key` at the change has [its own entry](home-between-two-keys.md).

**Test.** `TestNextKeyIsUsedIfTheKeyFileCannotBeReplaced`.
