# A devnet left its directory after SIGHUP

- **Found by** an independent tester of the API and tools (a model).
- **Symptom.** Closing the terminal left the temporary directory with all homes.
- **Cause.** Only SIGINT and SIGTERM began a shutdown.
- **Fix.** SIGHUP does too, unless `nohup` has ignored it.
- **Test.** `TestDevnetShutsDownCleanlyAtSIGHUP`.
