# A former holder with an intact home assumed a loss of data

**Found by** an independent test of the fixes for standbys. It is a regression of [this fix](recovered-validator-in-standby-mode.md).

**Symptom.** A holder restarted after a failover, while one of the three other validators was down. It served no client for two eras, or indefinitely on a halted chain.

**Cause.** It took its successor's unit of a later era as proof of a rollback, and waited for a quorum of the other keys' holders.

**Fix.** Such a unit still ends the home's lease at once. But the process decides about a loss of data only when it knows a later lease, and is `catching_up` until then. Another home's lease that began by the unit's era explains the unit. Postponing the end of the lease too failed: a restart forgot the unit and resumed.

**Tests.** `TestUnitOfALaterEraIsJudgedByTheLeaseOfThatEra` and `TestSuspectedRollbackBecomesALossOfDataOnlyAtARestart`.

**Cost.** A process still assumes a loss if it restarts before the decision, or if the first later lease that it sees began after the highest unit that it knows. A restored disk image whose lease has moved meanwhile cannot be told from an intact home, so it uses an observer's check.
