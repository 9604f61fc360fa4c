# A lagging node gave an old nonce as current

**Found by** an independent tester of the recorded history (a model). It stayed a known issue after [two attempts](old-state-after-a-short-fault.md).

**How it showed.** With a delay of 1.5 s on its links, a validator gave the nonce from before a final payment in 8 of 8 reads with `wait_for_new_blocks`. An archive did so once and refused 7.

**Cause.** The wait counted new blocks, and a block does not show whether it became final before the call.

**Fix.** A [read index](../../docs/storage.md#read-index). It reuses the exchange of the freshness statements, which are too weak by themselves:
a summit proof makes a transfer final before other validators certify it, and a third of the weight can consist of lagging and hostile validators. So a quorum states its votes.
Only blocks with transfers count, so an idle network waits no longer than before.

The first version refused every read on a ring of ten validators, because statements travel two hops. A voting validator therefore also uses the units that cite its own (`TestCitationsConfirmReadsWithoutStatements`).

**Result** on real processes, in the same case: the validator gave 8 current nonces, after 3 s each. The archive gave one and refused 7. With one of four validators at the previous commit, no nonce was old either.

**Tests.** `TestNonceOfALaggingValidatorFollowsAFinalTransfer` fails without the fix. `TestConfirmedReadsFollowFinalTransfers` reads continuously in simulations with faults, and fails if validators state only their certified height.
`TestSlowBacklogDoesNotEndTheWaitForNewBlocks` replaces the expected failure.

**Cost.** Version 7 of the peer protocol. On four validators the median wait stayed at 0.5 s when idle; under load it rose from 0.07 to 0.10 s at an archive.
With 300 validators, by calculation: a collection takes 300 signatures, a read can wait 1.5 s for the next one, and continuous reads at all nodes take 200 signatures a second on each validator.
In a simulation of 300 validators with 40 hostile or flaky ones and no processor limit, a confirmation took 0.48 s at the median and 1.15 s at p99 with continuous reads at every honest node.
A node that signs no units refuses these reads if it and its peers together reach no quorum directly.

**Remains.** Earlier versions sign nothing, and count as confirming so that payments work during an upgrade (`TestKnownIssueEarlierVersionsConfirmAnOldRead`).
The index proves that the node has the transfer at 33%. It may reach a higher threshold later than another node.
