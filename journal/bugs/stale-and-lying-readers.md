# Stale or lying nodes decided reads

**Found by** an independent tester of the wallet (a model), the last three rows by reading the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `account` preferred two partitioned archives to a current validator. | Two equal states ended the query. | A response has `is_current`. One node outweighs stale ones if it proves a later height against their genesis. | `TestCurrentNodeOutweighsStaleOnesOnlyWithAProof` |
| One lying node of two set a balance to 0. | At different heights, the lower balance won. | The blocks between the two states must explain the difference. | `TestTwoDifferentBalancesMustMatchTheBlocksBetweenThem` |
| One lying archive of two ended `history` early, with exit status 0. | The longer of two empty pages won. | The second longest wins, unless the others are stale and the height has a proof. | `TestOneArchiveOfTwoCannotEndAHistory` |
| In a stall, a lying node set the latest final height. | Stalled nodes did not count. | Their proved heights count. | `TestLyingNodeCannotLowerTheFinalHeightInAStall` |
| "Not found" while the only complete archive was down. | An archive with a gap counted as complete. | It confirms nothing while a node has not responded. | `TestArchiveWithAGapDoesNotConfirmNotFound` |
| Two faucets could pay one request. | A broken connection counted as a refusal. | It is `unknown`. | `TestNoSecondFaucetIsCalledAfterABrokenConnection` |

**Failed attempt.** Of two advancing nodes, the one with the later proved height won. A lying node then beat an honest one that lagged.

**Cost.** With two nodes, a lying one makes `account` and `history` fail. With a stale node, `account` takes two more rounds.

**Remains.** A balance and the completeness of a history have no proof, so the only current node can falsify them.

What remained is fixed in [balances-without-a-proof.md](../decisions/balances-without-a-proof.md).
