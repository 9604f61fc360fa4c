# `check-config` accepted a file with which an archive could not start

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** For an archive's file without `storage.archive`, it exited with 0 and printed `archive = false`, the value that prunes the archive.
- **Cause.** It read the file without the guard of the start.
- **Fix.** Both use `Home.LoadConfig`.
- **Test.** `TestCheckConfigRefusesTheDefaultThatWouldPruneAnArchive`.
