# Above 2^21 accounts, unproved balances and histories looked proved

**Found by** an independent tester of payments (a model): with 2,150,000 accounts, one archive omitted a receipt of a new account, and `history --genesis` exited with 0.
The other cases were known issues of [balances-without-a-proof.md](../decisions/balances-without-a-proof.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A large ledger's history lacked receipts, and two nodes could falsify a balance. | Above the limit, the client silently took two nodes instead of a proof, and compared only the nonce. | There is no limit: a read is proved or fails. Hedged and repeated scans for an address share their progress. | `TestTwoNodesCannotFalsifyALargeLedger`, `TestAddressScanMissesNoAddress` |
| The only archive omitted entries of a range, or failed incoming transfers. | Nothing checked them. | `history` counts the account's transfers in the blocks, for up to 1,536. A longer range gets a warning. | `TestOnlyArchiveCannotOmitAnEntryOfAShortRange`, `TestLongHistoryIsVerifiedOrHasAWarning` |
| `account` printed the same with and without a proof. | | `is_proved`, and a warning for remote nodes. | `TestAccountStatesWhetherItIsProved` |
| 1 of 26 proofs failed with `pruned` under a small `disk_cap`. | Only a deleted snapshot caused a retry. | Pruned blocks do too. | `TestProofIsRepeatedAfterItsBlocksWerePruned` |

The first test replaces a known-issue test and `TestStateAboveTheScanLimitTakesTwoNodes`. On real processes with 10 million accounts, a lying proxy failed for a new account and for one of the genesis.

**Cost.** See the [table](../../docs/api.md#balances-and-histories). At 100 million accounts, which was not run, those proofs take 3.2 and 4 GB and may need a longer timeout.
A range of 1,500 loaded blocks took 3.3 s.

**Rejected.** Comparing the balance that two nodes support would have fixed the reported case, but not two lying nodes or a genesis account.

**Remains.**

- A long range, or a failed incoming transfer in a long history, would take every block of it.
- Without a pinned genesis, the only node can build its own genesis and a chain with any balance. That execution and an honest network with that genesis send the same bytes, so no check separates them.
- With one lying and one honest node, `account` fails although one response has a proof.
