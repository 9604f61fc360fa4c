# An observer of lagging validators was ready

This was a documented limit. An independent tester of client histories (a model) measured it: an observer that reached only a validator on a narrow link was ready with balances that were 20 s old.

Blocks have no timestamps, so an observer measured its lag only against its peers.

A validator now states its own lag in each response to a poll: the round trip of its citations, the lag of its catch-up, or that it is behind or has no quorum.
A node that follows certified blocks adds the lowest recent statement to its own lag, and is not ready above 4 s. Polls avoid a lagging peer for 2 s.
The statement is four bytes in a field that the previous release ignores and leaves empty, which means a lag of 0.

Tests: `TestObserverOfAValidatorWithOldMessagesIsNotReady`, `TestPeersCountAsLaggingOnlyIfAllOfThemLag`.

That passed its first run on real processes, and then failed three of four with balances of 6 to 8 s. The stated lag grew only with each final block, the sum only with each response,
and an observer whose polls were stuck behind old pushes stayed ready. Both values now grow with time, and readiness requires a recent response
(`TestLagBehindLaggingPeersGrowsBetweenPolls`, `TestObserverWithoutResponsesToItsPollsIsNotReady`). The cost is that a pause in finality takes observers out of service after about 3.5 s instead of 5.

A later tester (a model) saw a cut-off archive stay ready for 6.9 s instead of 5. By the code, a heavier certificate of its last block had restarted that limit.
Only a new height does so now (`TestSecondCertificateOfOneHeightDoesNotExtendReadiness`).

## Peers that lie

The lowest statement counted, so one peer that lied or ran the previous release outvoted three honest ones. Now the second-lowest counts, unless one peer has over a third of the weight or no other responds.
Polls alternate between peers, so that two statements are recent, and a starting observer waits for the second. A first version kept the backoff per peer; four lagging peers then took most polls, and the two current statements expired.

`TestOnePeerThatDeniesTheLagDoesNotMakeAFollowerCurrent` fails without the fix, and `TestTwoPeersThatStateAFalseLagDoNotInterruptAFollower` covers the opposite lie.
`TestPeersCountAsLaggingOnlyIfAllOfThemLag` asserted that one denial suffices. It now has a second peer that never states a lag, and the same assertions.

That first made an observer leave a minority partition after up to 18 s instead of 5. Each response of its one current peer changed `no_quorum` to `catching_up`, which restarted the timer for replacing peers.
Only the statements of lagging peers now select the state (`TestOneCurrentPeerDoesNotInterruptNoQuorum`), and six runs took 3 to 5.4 s.

The cost: readiness starts one poll later, and an observer with one current peer among lagging or lying ones is not ready until it finds a second.
With 40 hostile validators of 300, three of four peers are hostile in under 1% of the selections.

If all peers delay the chain and deny it, the observer receives exactly what a network with slower rounds would send. Telling the two apart takes a signed time or the observer's own
nonce from over a third of the weight, which is 101 signatures per observer every few seconds. That was not built, and the case stays open: `TestKnownIssueFollowerOfLyingPeersIsCurrent`.

It is now shorter. An observer replaces its oldest connection every minute even when it is ready (`TestObserverOutsideTheUrgentStateReplacesValidators`).
With 40 hostile validators of 300, all four peers are hostile in about one minute of 3,600. The cost is one handshake a minute, and up to one poll interval of delay if the replaced peer was the source of the pushes.
