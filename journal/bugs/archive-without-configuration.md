# An archive that lost its configuration pruned its history

**Found by** an independent tester of the operator's tools (a model), by reading.

**Symptom.** The manual said to replace a lost `config.toml` by an empty file. An archive then started as a node that prunes to 20 GiB, and deleted its account index.

**Cause.** Only the configuration said that the home is an archive.

**Fix.** An archive creates `data/archive`. With that file, or an account index of an earlier release, the home opens only if `storage.archive` is set explicitly.
`export` no longer prunes at all, which has no test; on a full disk it now fails instead. A lost `storage.disk_cap` above the default is still not noticed.

**Tests.** `TestArchiveWithAnEmptyConfigurationDoesNotOpen`, `TestArchiveOfAnEarlierReleaseNeedsAnExplicitSetting`.
