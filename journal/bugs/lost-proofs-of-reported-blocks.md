# A crash took the proofs of reported blocks

**Found by** an independent tester of client histories (a model). After a power loss and a start without peers, up to 35 reported blocks had no proof and were not served.

**Cause.** The file of the latest certificate is not synced, the segments hold one certificate per 32 blocks, and summit proofs were only in memory.

**Fix.** The write-ahead log gets each proof that is the highest of its threshold, in the same sync as the heights. The store and clients get a
proof of the core only after that sync. A new log begins with those proofs.

**Tests.** `TestObserverRecoversEveryThresholdWithItsCertificateAfterAPowerLoss`. After every step, the simulator requires a proof from the current process for each height reported at 33%.

A tester of the fix (a model) found that a return by snapshot still took the proofs above 33%: one beyond the gap replaced them. A proof before a gap is now kept
until its block is pruned, and the store writes the last certificate of each threshold before a restore
(`TestBlocksBeforeARestoreKeepTheCertificateOfEachThreshold`, `TestSummitProofBeforeAGapIsKept`).

**Cost.** Two log records a round, of about 100 bytes per signer each: up to 60 KB at 300 validators, by calculation. A certificate that raises no height needs a sync of its own.

**Failed attempts.** Starting that sync ahead of the core's tasks changed the order of the steps, and two simulated tests of timing failed. It now starts only when the loop is idle.
Rebuilding the proofs from the logged units was rejected: an observer has no units, and an era change deletes them.
