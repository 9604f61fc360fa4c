# New directories were not durable

**Found by** a review of the code (a model). No power was cut.

**Cause.** The directories of a key, a genesis, a home and `data` were created without a sync of their parent, so a power loss could remove them with their synced files.

**Fix.** `fileio.CreateDirectory` syncs each parent. `TestCommandsSyncTheParentOfANewDirectory` shows through inotify that each command opens the parent; it cannot observe the sync itself.

**Cost.** One sync per new directory.
