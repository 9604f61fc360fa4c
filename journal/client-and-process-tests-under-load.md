# Client and process tests that failed on a busy machine

**Found by** a developer (a model), with starved cores, pauses of 0.2 to 3 s of all or some processes, and a build that delays API calls by up to 3.5 s.

## Seen to fail

| test | cause | change |
| --- | --- | --- |
| `TestFailoverFromFaultyEntryNode`, `TestStaleNonceIsDecidedDespiteASilentNode` | After 1 s, a hedge ended the submission before the faulty node had received it. | The honest nodes hold their responses until it has. Both fail without hedges. |
| `TestCertificateIsRequestedFromTheHintedLeader` | The second hedge cancels the call to the leader after 0.9 s. | The test keeps that call open. It has 15 transfers of 30 s instead of 10 of 9 s, and fails without the hint. |
| `TestFinalTransferIsResubmittedAfterRestarts` | The rebuild of the index exceeded the 3 s that a submission waits. | It runs in virtual time. |
| `runCommand` and `requireTransfer` in `cmd/bulrush` | A command met a node that was `no_quorum` or `catching_up` after a stall. | They repeat the command after these responses only, with the nonce that the error names. Expected failures and the resend without a quorum still run once. |
| `requireSuccess` in `cmd/bulrush-testbed` | It accepted clients that were behind schedule, but required their unsent transfers to be final. | Every sent transfer must be final. |
| `TestHostsResumeAfterAnExternalPowerLoss` | The start of the processes, at a low priority, used up the drain of 20 s. | The drain is 2 min, and the 20 s count from the readiness of all nodes. The limit of 10 rounds remains. |

The last three are less strict: they no longer fail on a brief stall, a late client or a slow start, which a real-time test cannot tell from a busy machine.
The [audit and the devnet](brief-unavailability-in-tools.md) had a related bug.

## Found by reading

| test | change |
| --- | --- |
| `TestPriorityIsLoweredOnlyIfItCanBeRestored` | It waits for its timer's call, which could reset the nice values of the next test. |
| `TestTruncatedLogIsDetectedWithoutPeersAndLowersTheMargin` | Its eras have 40 rounds instead of 8, so the margin that it polls lasts at least 10 s. |

## Longer timeouts

These tests needed a response within 1 to 5 s. They have the same assertions with 10 s or the command's default, so a longer pause still fails them. Only the first was seen to fail.

- `internal/cli`: `TestAdvancingHistoryPageRestartsTheTimeout`, `TestFixedCommandsAndFields`, `TestUnknownPaymentKeepsItsNonceAndIsResent`, `TestThresholdIsDecimal`
- `client`: `TestRefusalsAndUnknownResults`
- `cmd/bulrush`: `TestArchiveServesItsBlocksAfterItsNetworkHasEnded`, `TestExportFromHaltedNetworkLaunchesNewGenesis`, `TestRebuiltSigningStateResumesTheSameChain`
