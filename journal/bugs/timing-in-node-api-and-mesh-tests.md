# Tests of the node, the API and the mesh that failed by chance

A developer (a model) read the tests of `internal/node`, `internal/rpc` and `internal/peer`, and ran them on starved cores, with
pauses of the process, and in a build that stalls syncs for up to 8 s and delays random mutex locks for up to 400 ms.
That build found most of the failures. No product code changed.

## Failures that occurred

| test | cause | replacement |
| --- | --- | --- |
| each user of `requireFinalTransfer` | It repeats the read of the nonce after a stall, but did not recognize "timeout: height N has not reached the node's threshold", which `GetFailureReason` classified as `unreachable`. | It also repeats that read after this response. A signed transfer must still become final. |
| `TestNodeWithAHungDiskIsNotReady` | The loop's last snapshot had the state `no_quorum`, although the test had just seen `voting`. | The test takes that state from the response, and then hangs the disk again. |
| `TestObserverOfAValidatorWithOldMessagesIsNotReady` | The slow link stretched a stall of 8 s to 40 s, and `no_quorum` replaced the expected reason. | The delay restarts if the node has another reason after 30 s. `TestValidatorWithOldMessagesIsNotReady` does the same. |
| `TestServedCallsDoNotUseTheReadBudget` | `http.Transport` dialed twice, got the same pipe, and closed it as redundant. | `newSingleConnectionClient` has no pool. Three more tests use it. |
| `TestByteRatePausesAnObserverButNotRequestedResponses` | The limiter refilled during a slow read. | The test checks the rate, and then stops the refill. |
| `TestSendQueuesAreBoundedAndShedTheLargestBacklog` | Its dials did not end in 20 s. They went to a closed port, which one of thousands of idle listeners of parallel tests had probably taken. | The dial function refuses that address, also in `TestPinnedAddressIgnoresAdvertisements`. Large meshes that never start bind no ports. |

A first version restarted the delay after every 30 s. It passed without the state override, which the original test detected
in half of its runs, so the restart now needs another reason. The two tests still need about 15 s without a long stall:
with pauses of up to 6 s every few seconds, four starts of the delay once did not suffice, so they allow eight.

## Found by reading

| test | replacement |
| --- | --- |
| `TestProbesDetectASilentPathAndRedialAfterItHeals` | The probe timeout applies only after the test has seen the unresponsive state. |
| `TestWrongKeyFailsTheHandshakeInBothDirections` | It records each of the two errors, since a refusal at the handshake rate replaces them. |
| `TestMalformedFramesArePenalized` | The penalty is the longest one, so no later connection overwrites the cause. |
| `TestBadPreamblesAreRefusedBeforeTLS` | The acceptor waits for a preamble as long as the test does. |
| mesh tests without probes | `disableProbes` also disables the probes after a slow connect. |
| mesh tests that wait for a count of connections | A stray dial of another test cannot make the count skip its expected value. |
| tests with `newPacedMesh` | The jitter and the order of dials have the seed 0. |
| `TestFortyStalledPeersCannotKeepOutAUsualProposal`, `TestSmallMessageDoesNotEvictAPromptLargeOneBesideStalledOnes`, `TestLimits`, `TestBadBodiesGetShortErrors` | Their limits of 20 ms to 1 s run in virtual time. |
| `TestExportRefusesAHomeBelowAnImportedCertificate`, `TestClientProvesBalancesAndHistoriesOfARealLedger` | They repeat a query that fails during a stall. An invalid response still fails the test at once. |
