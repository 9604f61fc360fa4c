# Second reading of the tests that bug fixes replaced

**Found by** a reviewer (a model) that had written none of the changes. It compared each changed test, fixture, simulator check and checker rule with that of 2a448cc.
Where the comparison was unclear, it removed the tested guard with `go test -overlay`. Four had become less strict.

| test | what it had lost | repair |
| --- | --- | --- |
| `TestObserverThatLostDataNeverReportsALowerHeightWhileItsPeersRestart` | Restarted validators now keep their certificates, so none proved a lower height. The test passed without the read barrier in the catch-up server's responses. | In `TestObserverThatLostDataWaitsWhileRestartedPeersProveALowerHeight`, the only holder of the last certificate stays down. Without the barrier the observer reports height 11 after 12. |
| `TestLayeredBombCostDoesNotDependOnItsSize` | A sum over all nodes replaced the worst node's bytes. | The worst node's bytes must be within 10% again, after [a fix](../bugs/layered-bomb-pages.md). |
| `TestHomesOfEarlierReleasesResume` | It set `peers.listen_address`, which hid a regression of the default address. | The setting is removed. |
| The simulator's `retraction` check | It exempted every process without a log. | It exempts only one that gave clients no final height. |

**A deleted expected failure.** The case of a full disk with one segment of version 1 still fails where holes cannot be punched, so its test is back.

`TestChangedBitInTheLedgerStopsTheNodeAndItsRepairWorks` became `TestNodeRebuildsALedgerWithAChangedBitAndStopsAtTheNext` when the node began to rebuild its ledger by itself.

## The tests replaced after 3681c80

Another reviewer (a model) repeated the comparison. The tests of observer leases, of the layered bomb, of faults without effect and of a refunded backlog all fail without their fixes.

| test | what it had lost | repair |
| --- | --- | --- |
| `TestPaymentsOfOneBlockShareItsPayload` | It repeated one payment at one node. | Five wallets pay in one block, at one to three nodes. |
| `TestUnfundedTransfersNeverKeepTheReadyCapacity` | It submits only 16 funded transfers, and more are still refused. | That case is a [known issue](../bugs/replaced-nonce-backlog.md) again. |
| `TestNodeThatMayLackReportedBlocksRefusesNoValidTransfer` | A loss now also marks the ids as incomplete, which hid the check of the continuity without a quorum. | It also submits while the continuity is pending. |

`TestValidatorThatFinishesCatchUpInAMinorityDoesNotReportVoting` allows writes that the isolation check forbade, and its original seed now needs that.
The [reason](../bugs/ready-without-a-quorum.md#one-more-round-from-old-units) holds: each such write must come with a higher final height or a new own unit, and the check of the state is unchanged.

`TestFloodFromManyAddressesDoesNotDelayLargePayments` failed 19 of 60 runs on a busy machine, in its check that all floods still run.
The first host could send its whole flood on the initial burst, before the others had connected. Each flood is now 30 times as long, which exceeds the budget of the whole test; 100 of 100 runs pass.

`TestNodeWithAHungDiskIsNotReady` failed on busy cores. It waited for a refusal with `catching_up`, which lasts only about 1 s, until the replica's finality timeout changes the reason to `no_quorum`.
A first repair, which hangs the disk only in the state `voting`, did not end the failures. The test now accepts both reasons, but requires that the first submission is refused. It fails without `overrideState`.

`TestOneSenderUsesOneNodeAndSharesCertificates` failed once under the race detector on a busy machine: it took 24 s, and its helper postponed hedges by only 10 s.
The helper now prevents them, and the checks are unchanged.

On an overloaded machine, `TestExternalSignerNeedsOneMarkerForManyPayments` read a map without its mutex, and four tests of the node failed because `Send` could not read a nonce.
The first now takes the mutex. `requireFinalTransfer` repeats only that read, and still requires the one signed transfer to be applied.
A second reader (a model) delayed each sync of real processes by 0.3 to 6 s. At 0.3 s no read failed. Above that, each `catching_up` came with 5 s without a final block or a citation lag of over 10 s, as documented, so the repetition is needed.
It accepted any error of the read, and now accepts only those of a stall. The runs also showed a [livelock](../bugs/sole-leader-livelock.md).

`TestCertificateIsRequestedFromTheHintedLeader` failed once on a busy machine before its checks began. Its first transfer can be final before the copy for the leader is written, and the leader then states no index. The test now resends it until the index is known.

A second reader (a model) removed the code that each changed test covers. That test fails without the hint, and `TestPruningManySegmentsLeavesFewDescriptorsOpen` without the limit.
`TestSlowBacklogDoesNotEndTheWaitForNewBlocks` passed without the wait for a confirmation, because its helper ignored `blockInterval`. It now uses it, and fails without that wait.

`TestPinnedAddressIgnoresAdvertisements` timed out once on a busy machine. It closes a listener whose port its meshes still dial, and all mesh tests had the same keys and chain id.
A parallel test that reuses the port could so take a connection. That cause is inferred, not reproduced. Each test now has its own chain id, and the checks are unchanged.

`TestPaymentsOfOneBlockShareItsPayload` failed once under the race detector: a payload query outlasted `queryHedgeDelay`, so a second node served it too.
Builds in which the client's timers of up to 2 s fire after 2 ms or less reproduced that, and showed four more real-time tests that depend on a timer. All assertions are unchanged.

| test | timer | repair |
| --- | --- | --- |
| `TestPaymentsOfOneBlockShareItsPayload` | query hedge | It sets `hedgeDelayOverride`. |
| `TestRetriesBackOffAndEndAtTheirLimit` | submission hedge | It calls `postponeHedges`. |
| `TestBusyClientRequestsTheNextProofAhead` | prefetch timeout | It sets `prefetchTimeout`. |
| `TestUnresponsiveNodeDoesNotExhaustTheAccountDeadline` | straggler timeout | The stale node responds only after the blocked node has a call. |
| `TestFalseHeightDoesNotExhaustTheDefaultTimeout` | straggler timeout | The honest node reports new blocks only after the lying node has a proof request. |

The history checker's rules `pruned-but-stored` and `pruned-result` now excuse a height that the node [first fetched after the call](../bugs/observer-forwards-to-a-standby.md).
`TestPrunedBlockMayBeStoredLaterOnlyAfterItsFirstFetch` requires a violation in each other case.

`TestFanOutPrefersThePeersThatThisNodeArbitrates` observes 340 ms instead of 1 s, in which the [higher handshake rate](start-up.md) would exhaust the node's own half. It still requires 100 dials, and allows fewer to the other half.

## The client's queues and deposit streams

| test | replacement |
| --- | --- |
| `TestStalledRoutesShareOneTimer`, `TestHedgeBudgetGrowsWithSubmissions` | Routes have no timers. `TestHedgesWaitForTheirBudget` requires the budget's count of hedges, and then exactly one per transfer. |
| `TestBusyClientRequestsTheNextProofAhead` | That request is gone. `TestProvisionalResultsCountOnlyWithTheProofOfTheirBlock` still requires no delay behind a silent collector, and now also the early result at 40%. |
| `TestTwoNodesCannotFalsifyDeposits`, and its TypeScript version | `TestNoNumberOfNodesCanOmitOrFalsifyADeposit` has four lying nodes of five, or the only one. `TestSelectingNodeCannotFalsifyDeposits` keeps the other changes for `SkipCompleteness`. |
| `TestDepositsNeedMostOfTheNodesThatHoldTheBlocks` | One node suffices now: `TestDepositsNeedOneNodeThatHoldsTheBlocks`. |
| `TestSkipProofsTakesTheNodesAccount/history` | Removed, since a history is always proved. |
| `TestSlowDownloadExtendsThePageTimeout` | The download takes five minutes as before, but reports no progress. |

promisecheck's rule `P11-unsettled` is unchanged. A sender without the fee could sign a transfer that expires 20 minutes later, which can have no proof. The settlement now funds that sender from a further genesis account, so the transfer must become final.

`TestQueriesFollowTheirTimers` checks its two stalls with 300 validators instead of 7, with the same counts, and has a new case for the shorter interval of 7.

## Acknowledgments of datagrams

`TestDatagramPathNeedsRecentAcknowledgments` follows [the new rule](slow-machine-cost.md#packets): the path ends 27 s after the first lost message instead of 25 s after the last acknowledgment. It also requires the end of an idle path.

## Overload

For [the national burst](national-collapse.md), `TestLatency` also signs a transfer again that the client refused unsent, and now limits the proofs of expiry to 5%.
`TestJoinedPayloadEqualsItsDecodedBytes` expects fewer signature checks. The count of forwarders went with its assertion. A second reading found none of them weaker.
