# Nodes could falsify a balance or omit history

**Found by** independent testers of the clients (models), with modifying proxies: see [unchecked-fields.md](../bugs/unchecked-fields.md) and [lying-node-in-a-short-stall.md](../bugs/lying-node-in-a-short-stall.md).
The third row was found by reading the code.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The only responding node, or two colluding ones, gave any balance. | Nothing compared it with certified data. | `ReadState` serves the snapshot that the commit names. The client reads the account there and applies the proved blocks since. | `TestOnlyNodeCannotFalsifyABalance`, `TestColludingNodesCannotFalsifyABalance`, `TestClientProvesBalancesAndHistoriesOfARealLedger` |
| A right balance had too low a height. | Of two equal states, the lower height won unchecked. | The earlier node must report the state again at or above the later height, or the blocks must confirm it. Otherwise a proof decides. | `TestLyingNodeCannotLowerTheHeightOfABalance` |
| One node of three set a state between those of the others. | The median needed no support. | Every result is the later state of a pair that the blocks connect. | `TestBalanceBetweenTwoHonestOnesIsNotReported` |
| The only archive gave an empty history. | Only the entries had proofs. | `VerifyHistoryTotals` compares the totals with the proved state. The nonce counts what was sent, and each omitted receipt then lowers the balance. | `TestHistoryWithoutOneOfItsEntriesFailsVerification`, `TestOnlyNodeCannotHideAPaymentFromAPinnedGenesis` |

The earlier note that this needs a state root per block was wrong: the snapshot root and the blocks suffice.
Commits, stored data and the peer protocol are unchanged, as are the rules of validity, finality and signing.

**Cost.** Measured with a million accounts, four validators and 3,000 transfers a second on a busy machine: `account` took 0.03 s without a proof, 0.4 to 0.5 s with one
at an archive, and 2.7 to 6.7 s at a validator, where block reads have a small share of the CPU. An absent address took 0.6 to 0.9 s, and the check of a history about 1 s.
A client holds up to 32 MB of blocks. Proofs need upgraded nodes. Three different states now take a few blocks even without a pinned genesis.

**Failed attempt.** Proving only the response of a single node was cheaper, but two listed nodes were then weaker than one.

**Remains.**

- A snapshot lists addresses in the order of their creation, so only all of them prove an absence: 3.2 GB for 100 million. The genesis has one hash of its whole accounts file.
  The client now [downloads them at any size](../bugs/history-of-a-large-ledger.md). A short proof needs a sorted commitment, which changes every snapshot root and the chain id.

## Omitted entries

An incoming transfer that moved no funds leaves no trace in the state, and nodes keep no old snapshots against which a range could be summed up.
So `VerifyHistory`, and a `history` of over 1,536 blocks, succeeded with entries missing. Both now count the account's transfers in every block of the range
(`TestOmittedFailedIncomingTransferFailsVerification`, `TestOnlyArchiveCannotOmitAnEntryOfALongRange`).

**Cost.** The download and the signature checks of the whole range: 7.4 s for 360,000 transfers on a busy machine, or by extrapolation 90 minutes per day of average load. `--skip-blocks` and `VerifyHistoryTotals` keep the cheaper check.

**No shorter proof exists.** A commit's only commitment to its transfers' outcomes is a Merkle tree in block order, and its payload has one hash. Any entry that the client has not read may name the account.
A page of `ListAccountTransfers` exists to avoid that reading, so it stays unproved until the caller passes its range to `VerifyEntryCount` (`TestKnownIssueUnverifiedPageOfTheOnlyArchiveOmitsAnEntry`).
A count of transfers in each account's record would prove it, but changes every snapshot root, and so needs a new chain.
  and nodes keep no old snapshots against which a range could be summed up. Only a replay of every block of the range can show such an omission, which `history` does for up to 1,536 blocks and `blocks --details` for more.
