# A backup from before a key rotation did not start

**Found by** an independent test of the operator's tools.

**Symptom.** With the new key and a restored `data`, each start failed with "signing state belongs to key", and named no remedy.

**Cause.** A log of another key opened only if a stored epoch had retired that key, and the backup's epochs ended before the rotation.

**Fix.** If the log is a copy and no stored epoch has the node's key, the node starts as an observer, fetches the epoch and gets a new lease.
A log that is no copy is still refused, because a wrong key file must not destroy a signing state. That error now names `discard-signing-state`.

**Test.** `TestLogOfAnotherKeyOpensOnlyAsACopy`. The original case passes.

**Cost.** A moved home that starts with an unrelated key, before `confirm-moved-home`, replaces its copy of the signing state.
