# A history was returned as complete but lacked final payments

**Found by** independent testers of storage and of the recorded history (models).

**Symptom.** The last page had no `next`, although a payment was in a damaged block, or was final only below the archive's threshold of 50%.

**Cause.** The gaps were read before the wait for the index, which then found the damage and counted only stored blocks. And the node's own final height was taken for the end of the order.

**Fix.** The index must cover the very range that the page claims. If the account has a later transfer that is final at 33% and does not reach the node's
threshold within 3 s, the page has a `next`, whose request gets `unavailable` with that cause.

**Tests.** `TestHistoryEndsAtDamageThatTheIndexFindsDuringTheRequest`, `TestHistoryDoesNotEndBeforeTransfersThatStayBelowTheNodeThreshold`.
