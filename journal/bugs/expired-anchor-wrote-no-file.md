# With an expired anchor, no command wrote a proof file

**Found by** an independent test of the clients.

**Cause.** A command [checks a file before it writes it](balance-file-that-verify-refused.md). That check also refused the anchor for its age, although two nodes had just confirmed its epoch.

**Fix.** The check takes the anchor as confirmed. `verify` still refuses an expired one.

**Test.** `TestFileIsCheckedWithoutTheAgeOfAnAnchorThatNodesHaveConfirmed`.
