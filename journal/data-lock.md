# The lock did not protect the data

**Found by** an independent tester of deployments (a model).

**Symptom.** `export` on a copied home whose `data` was a symbolic link, or after `lock` was removed, recovered the files of a running validator and damaged its log.

**Cause.** Only the inode of `lock` was locked.

**Fix.** Opening a home also locks `data` and its four directories, wherever links lead. A file system that cannot lock directories keeps only the file's lock.

**Tests.** `TestLockCoversDataThatAnotherHomeLinksTo`, `TestLockSurvivesTheRemovalOfTheLockFile`.
