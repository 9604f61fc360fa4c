# An archive was ready although it could not give all its proofs

**Found by** independent tests of the clients. A new archive of a range passed `/readyz/archive` before it had the expiry window below its first height. One that had restored a snapshot on an upgraded chain, or had a damaged activation state, passed too, and proved no earlier balance.

**Cause.** The check counted only the blocks of the range.

**Fix.** It also requires the window and, where the range has the first block after it, the activation state. The response names the remedy. An archive of a later range needs no such state, since it cannot execute the blocks before its range.

**Cost.** An archive whose window no source holds is never ready on that path, although it serves the rest. Use `/readyz` for it.

**Not fixed.** The node does not rebuild the state by itself, since it would serve nothing while it executes the whole chain. The rebuild is tested only for an archive with every block.

**Tests.** `TestArchiveOfARangeProvesEverySealOfItsRange`, `TestArchiveWithoutItsExpiryWindowIsNotReady`, `TestArchiveThatRestoredASnapshotIsReadyOnlyWithTheActivationState`, `TestArchiveWithADamagedActivationStateIsReadyOnlyAfterARepair`. The last two replace expected failures.
