# A stall from a rise in link delay, and a backoff that outlasted it

**Found by** an independent tester of recovery (a model), with real processes. A tester of histories (a model) found the same with slow syncs.

**Symptom.** With 1 s added to every link, seven honest validators finalized nothing for up to 95 s, and for up to 126 s after the delay had ended.
After a partial partition, the next final block took 27 s.

**Causes.**
1. The estimator samples only leaders that succeed. With a timeout far below the delay, every leader proposes before it hears another, so no block gets a majority and the estimate stays low.
2. Such rounds start the backoff. Only an aligned quorum or a validator that had missed a round suspended it, and a heal of links produces neither.

**Fix.** No rule of validity, finality or signing changes.
1. A floor under the timeout doubles from the second round with two timeouts, once two leaders have proposed in one round. A certificate removes it, and so does the first return.
   That did little for slow syncs, during which no timeout expires: 0.8 s per sync still gave a stall of 15 s. The floor therefore also covers the lag with which two successive rounds handled their timeouts, which gave 10 s, or four rounds.
2. From a backoff of 1 s on, a validator sends probes that its peers echo. A link whose response time falls to a quarter exempts its validator's share of 12 rounds.
   A validator that saw no link recover follows the third that has ended the round. Each delayed round renews both allowances, and nothing but a certificate resets the doubling.

**Tests.** `TestTimeoutFollowsARiseOfAllLinkDelays` and `TestTimeoutGrowsWhenTheQuorumSuddenlyNeedsADistantValidator` fail without the floor. `TestEndOfALongDelayEndsTheBackoff` and
`TestHealOfAPartialPartitionEndsTheBackoff` fail without the probes, and the latter also without the following. The transcript `slow-steps` fails without the lag. The transcripts `floor` and `link-recovery` have the limits on hostile validators.

| 60 simulated networks of 4 to 10 each | resumed after over 10 s, before | after | median longest stall, before | after |
| --- | ---: | ---: | ---: | ---: |
| one-way delays of 0.3 to 2.6 s | 17 | 0 | 65 s | 21 s |
| a star around validators that were restarted | 6 | 0 | 2 s | 2 s |
| up to 1.7 s more for each sync, check and execution | 0 | 0 | 16 s | 15 s |

**Cost.** Two optional message kinds, and up to 64 probes a second in a long backoff. Hostile validators that a quorum needs can fake recoveries: a third gains 4 rounds for each delayed one,
and at most 12 more by ending rounds early. The growth stays logarithmic. A star whose center leads no round can still stall until it heals; no quorum communicates directly in it.

**Rejected.** A new connection as the signal: a delay or a loss of messages ends without one. The response times of fetches: they name no request, so under a long delay they look short.
Removing the floor at every return: hostile validators could then keep it at 0.
