# A node listed no evidence just after its start

**Found by** `historycheck -scenario random-with-ban -seed 31`, in two of two runs.

**How it showed.** A restarted observer gave one `ListEvidence` response without a record that it had listed before.

**Cause.** The node reported its recovered heights and proofs before it opened the API, but its logged evidence only in the first step of its loop.

**Fix.** `ReportRecoveredState` includes the evidence.

**Test.** `TestRecoveredStateIncludesTheLoggedEvidence`.
