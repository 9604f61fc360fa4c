# An observer became current slowly, or never

An independent tester of client histories (a model) showed these cases on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| In a stall of 19 validators, the first balance took 30 s. | Without rising heights an observer needs the claims of over a third of the weight, and it tried one more validator every 10 s. | It replaces a peer that has claimed the same height four times, which takes under a second. | `TestFollowerOfAStoppedChainReplacesPeersUntilAThirdAgrees` |
| It was never ready beside a validator that had restarted behind a firewall. | That peer claims the maximum height until it knows its read barrier, and two of three peers are not over two-thirds. | Once over a third of the total weight agrees, such a peer does not count. | `TestFollowerBecomesCurrentBesideAPeerThatAwaitsItsStartupQuorum` |
| Three paused peers of four took it out of service for over 20 s. | Their weight counted against the healthy peer, and they got most first attempts. | A peer that has sent nothing for 2 s after a request has no weight and no preference. | `TestFollowerBecomesCurrentBesidePausedPeers` |
