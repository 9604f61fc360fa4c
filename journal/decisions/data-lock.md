# The lock did not protect the data

**Found by** an independent tester of deployments (a model).

**Symptom.** `export` on a copied home whose `data` was a symbolic link, or after `lock` was removed, recovered the files of a running validator and damaged its log.

**Cause.** Only the inode of `lock` was locked.

**Fix.** Opening a home also locks `data` and its four directories, wherever links lead. A file system that cannot lock directories keeps only the file's lock.

**Tests.** `TestLockCoversDataThatAnotherHomeLinksTo`, `TestLockSurvivesTheRemovalOfTheLockFile`.

**Hard links.** An independent tester of the clients (a model) damaged a running validator's block file by `export` on a `cp -al` copy without `lock`, which shares files but no directory.
The empty file `data/inode` is now locked too (`TestLockCoversACopyOfHardLinks`). The data files themselves are not locked, since a network file system may enforce that against the node's other descriptors.

**Cost.** Six more open descriptors, and one empty file.
