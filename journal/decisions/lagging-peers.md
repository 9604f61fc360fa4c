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
nonce from over a third of the weight, which is 101 signatures per observer every few seconds.

A first step made that case shorter. An observer replaces its oldest connection every minute even when it is ready (`TestObserverOutsideTheUrgentStateReplacesValidators`).
With 40 hostile validators of 300, all four peers are hostile in about one minute of 3,600. The cost is one handshake a minute, and up to one poll interval of delay if the replaced peer was the source of the pushes.

## Signed statements

A node that signs no units is now ready only while over a third of the weight has [signed](../../docs/storage.md#freshness) its nonce and a height that it holds, within 10 s.
That also covers a validator that abstains or follows certified blocks, which had the same gap. One peer collects the signatures for all of its waiting followers, so no observer needs more connections.

`TestObserverOfPeersThatDelayTheChainIsNotReady` runs four validators of 16 that pass the chain on at half speed. Without the fix the observer is ready at a lag of 21 s, and with it up to 10 s.
It replaces `TestKnownIssueFollowerOfLyingPeersIsCurrent`, which tested the catch-up client alone. The lying peers were not reproduced on real processes.
There, a new observer was ready within 1 s beside 4 or 19 validators of the second version, and beside 16 of which 3 or 12 were upgraded.

**Cost.** Version 6 of the peer protocol. With 300 validators, each observer causes 150 signatures and 12 KB every 3 s, and hostile observers at most 100 signatures a second on each validator.
Readiness starts one exchange later. In 22 random partial partitions, one observer that had lost most of its peers was out of service for 0.1 s for lack of statements.

**Rejected.** A signed time needs wall clocks. A nonce in a block makes an idle chain grow, for free. Accepting a peer's word that the validators are too old to sign lets hostile peers turn the check off.

**What remains.** Earlier versions sign nothing, so a node that has itself seen over a third of the weight with them is exempt (`TestKnownIssueObserverOfEarlierVersionsIsExemptFromFreshness`).
