# A `chown` after a crash counted as a copy

**Found by** an independent tester of operations (a model), in the fix for [restored homes](restored-home-signs-twice.md). That fix had accepted it as a cost.

**Symptom.** One of four validators is down. Another is killed, and its container runs `chown -R` before the start. It abstains, and the chain stalls.

**Cause.** The log recorded the change time of `identity`, to detect a `cp -a` over the home, which restores every other attribute. `chown`, `chmod` and `ln` change that time too.

**Fix.** The file has 256 KiB allocated beyond its end. An overwrite truncates the file and frees those blocks. While they exist, the log compares the modification time instead.
Without `fallocate` it still compares the change time, which errs toward abstention.

**Test.** `TestIdentityChangesWithAnOverwriteButNotWithTheMode`.

**Cost.** 256 KiB for each home. A restore that rewrites the log's files in place and leaves `identity` alone, as `rsync --inplace` does, is undetected as before, like a disk snapshot.

A tester of disk faults (a model) saw restores of only the log's files go undetected, because ext4 reuses inode numbers. The identity now includes the birth time (`TestRecreatedFileHasAnotherIdentity`).
