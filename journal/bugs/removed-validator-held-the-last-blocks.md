# Only a removed validator had the last blocks of its epoch

**Found by** an independent test of the core. A founder with 20 of 26 weight units certified its own removal during a partition. After the heal, the others took the transition from it and stayed in `catching_up` for good.

**Cause.** The founder had become an observer, and catch-up requested blocks only from validators of the current epoch.

**Fix.** A validator that lacks blocks of an earlier epoch, and has made no progress for 2 s, also requests them from one observer that has stated its epoch, and changes that observer every 2 s without progress.
The observer takes the validator's own index in the catch-up client, so every check applies to it. Followers take none, because they weigh their peers' claims. A founder that runs 0.5.0 needs no change.

**Not chosen.** A leaver could withhold its signature until the remaining validators have executed the block. That would also protect against the early deletion of its home, but only with a leaver that follows the rule.

**Test.** `TestNewSetFetchesTheLastBlocksFromARemovedValidator`.

**Cost.** Each useless observer that is tried first adds 2 s.
