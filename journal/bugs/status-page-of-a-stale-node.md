# The status page showed an outdated account without a notice

- **Found by** an independent test in a browser (a model).
- **Symptom.** On a node that no longer followed the chain, the account page gave an old balance and history, or "no account". References lost their spaces, a history had no fees or signs, a pending transfer's page never changed, and a missing transfer "may be in a later block" even after its expiry.
- **Cause.** The lookups never asked whether the node's heights are current, as the API does for `is_stale`. References went through Go's `%q`.
- **Fix.** Every result that a later block could change has a notice on such a node. References keep their text apart from control and bidirectional characters. A history has each fee and balance change, a pending transfer's page reloads, and errors name their causes.
- **In an outage,** a restarted validator's overview showed round 0 beside its stored units, no time for its last block, and itself as live without a lease. An archive's named no missing validator. The page now takes the round from the units and the time from the block, and lists the missing validators.
- **Tests.** `TestOverviewAfterARestartInAnOutageAgreesWithItsUnitsAndBlocks`, `TestObserverNamesTheMissingValidatorsOnlyInAnOutage`, `TestLookupsOfANodeThatDoesNotFollowTheChainSaySo`, `TestHistoryShowsFeesAndSignedChanges`, `TestReferencesKeepTheirText`, `TestOnlyThePageOfAnUnfinishedTransferReloads`, and the browser test of a stall.
