# A slow clock refused expired transfers

**Found by** the author of the separate backlog for expired transfers, as a limit of it.

**Cause.** Before its first block time, the client selected the backlog by its own clock. The first results then showed the other transfers as expiring, so those beyond the window of 4,096 were refused as `overloaded`.

**Fix.** An unsent transfer moves to the backlog of expired ones once a result's time shows that it had expired before its start.

**Test.** `TestSlowClockRefusesNoExpiredTransfer`.
