# Retired keys chose how their commit was checked, and caused a second payment

**Found by** an independent test of [the first fix](retired-keys-forged-histories.md).

**Symptom.** With the leaked keys of a retired quorum, a node proved the expiry of an applied transfer at a height that no listed archive held. Both clients paid again. It also forged a receipt beside an honest archive with that block, by ending its commit chain after that archive's range.

**Cause.** The height of the signed commit decided between a link and a comparison, and only that commit was compared. The forger chooses that height, and a comparison that no node served counted as agreement.

**Fix.** In both clients, an expiry and a rejection are always linked. For an applied transfer and for `FindLastHeight`, the caller's own time decides. Each node compares the highest commit of a chain, descent or page that it can prove.
Comparing the first and the last commit would not do: the forgery can begin after the first, within the archive's range, and every commit of a chain is cached.

**Cost.** See [the decision](../decisions/commits-of-retired-keys.md#costs). A result of the latest epoch takes one further comparison of integers in Go.

**Tests.** `client/forged_results_test.go` and the last two of `typescript/test/retired-keys.test.ts`.
The links had hidden both `minStateHeight` checks from `TestRetiredKeysHideNoLaterDeposit`. Its new case, a distant range, fails without either.
