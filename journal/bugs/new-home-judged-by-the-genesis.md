# A new home refused the keys and names of later epochs

**Found by** independent tests of the core and of governance.

**Symptom.** In a new home, `start --take-over` and `rebuild-signing-state` failed for an added or rotated key. So did a start whose `[peers.addresses]` named an added validator.

**Cause.** Each check ran before the node had asked a peer for the epochs. `Run` also dropped the order to take over at the change of the role, and ended a rebuild there.

**Fix.** `runEpochChecks` warns at the start, and stops the node only if the name or key is still unknown once the node is in service. A retired key fails at once. With `--take-over`, an unknown name is only logged: a first version stopped after it had taken the lease, which stalled a chain.
The order to take over outlives an observer's change of the role. A rebuild reopens the node after one, waits for an epoch with its key and names, and resolves the names again in each epoch.

**Cost.** A misspelled name stops the node after it has caught up, not at its start. In a stall, a rebuild reports one after `--response-timeout`.
`check-config` contacts no peer, so it still judges by the stored epochs, and its error says so.

**Tests.** `TestNewHomeTakesOverALaterKeyAndNamesALaterValidator`, `TestNewHomeRebuildsALaterKeyAndExcludesALaterValidator`, `TestTakeOverFailsOnceTheFetchedEpochsLackTheKey`.
