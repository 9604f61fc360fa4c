# Client and process tests that failed on a busy machine

**Found by** a developer (a model), with starved cores, pauses of 0.2 to 3 s of all or some processes, and a build that delays API calls by up to 3.5 s.

## Seen to fail

| test | cause | change |
| --- | --- | --- |
| `TestFailoverFromFaultyEntryNode`, `TestStaleNonceIsDecidedDespiteASilentNode` | After 1 s, a hedge ended the submission before the faulty node had received it. | The honest nodes hold their responses until it has. Both fail without hedges. |
| `TestCertificateIsRequestedFromTheHintedLeader` | The second hedge cancels the call to the leader after 0.9 s. | The test keeps that call open. It has 15 transfers instead of 10, with 30 s instead of 9 s on a busy machine, and fails without the hint. |
| `TestLatency/8_sites` | The client chooses its nodes at random. In 399 runs the p90 had a median of 815 ms and exceeded its limit of 900 ms once. | The mean of four runs must be at most 865 ms. |
| `TestAdvancingHistoryPageRestartsTheTimeout` | One page took over 3 s. | The timeout is 10 s, and a page still takes a thirtieth of it. |
| `TestFinalTransferIsResubmittedAfterRestarts` | The rebuild of the index exceeded the 3 s that a submission waits. | It runs in virtual time. |
| `runCommand` and `requireTransfer` in `cmd/bulrush` | A command met a node that was `no_quorum` or `catching_up` after a stall. | On a busy machine they repeat the command after these responses, with the nonce that the error names. Expected failures and the resend without a quorum still run once. |
| `requireSuccess` in `cmd/bulrush-testbed` | It accepted clients that were behind schedule, but required their unsent transfers to be final. | Only a busy machine may leave transfers unsent. `TestGeneratorSendsItsWholeScheduleInVirtualTime` checks the schedule on any machine. |
| `TestHostsResumeAfterAnExternalPowerLoss` | The start of the processes, at a low priority, used up the drain of 20 s. | The drain is 2 min, and the test checks the 20 s itself. On a busy machine they count from the readiness of all nodes. The limit of 10 rounds remains. |

`testutil.LoadProbe` decides whether the machine was busy during a test, from its own timer and fsync and the kernel's count of runnable threads. On an idle machine every earlier limit applies.
A first version of the last three changes had no probe, and was refused as less strict.

With the probe fixed at idle, the tests pass, and each of these mutations fails one: a node that is unavailable for 5 s at a transfer, or during the audit; a restart that takes 30 s longer; two unsent transfers.
On a busy machine only the last is detected. A second reader (a model) noted that `go test ./...` itself makes the machine busy, so `.ci/run` runs `cmd/bulrush` and `cmd/bulrush-testbed` before the other packages.
The [audit and the devnet](brief-unavailability-in-tools.md) had a related bug.

## Found by reading

| test | change |
| --- | --- |
| `TestPriorityIsLoweredOnlyIfItCanBeRestored` | It waits for its timer's call, which could reset the nice values of the next test. |
| `TestTruncatedLogIsDetectedWithoutPeersAndLowersTheMargin` | Its eras have 40 rounds instead of 8, so the margin that it polls lasts at least 10 s. |

## Longer timeouts

These tests needed a response within 1 to 5 s. Once the probe has seen a busy machine they allow 10 to 30 s, so a longer pause, or the first one, still fails them. None was seen to fail.

- `internal/cli`: `TestFixedCommandsAndFields`, `TestUnknownPaymentKeepsItsNonceAndIsResent`, `TestThresholdIsDecimal`
- `client`: `TestRefusalsAndUnknownResults`
- `cmd/bulrush`: `TestArchiveServesItsBlocksAfterItsNetworkHasEnded`, `TestExportFromHaltedNetworkLaunchesNewGenesis`, `TestRebuiltSigningStateResumesTheSameChain`
