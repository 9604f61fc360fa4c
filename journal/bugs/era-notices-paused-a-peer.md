# Era notices paused an honest peer

**Symptom.** One validator is a quorum alone, eras have 8 rounds, and a peer is several rounds of latency away. That validator paused its reading from the peer.

**Wrong guess.** The peer's late units seemed to waste its work budget. They took 70 tokens in 17 s, and refusals of the response scheduler took 3,936.

**Cause.** A unit of an ended era causes a notice, at most every 10 ms, which costs 2 KiB of the peer's budget for control responses. This peer is always an era behind, so notices that it had not requested
exhausted that budget, and each refusal counted as an ignored retry time.

**Fix.** A notice of a new era still leaves at once. The same one is repeated only after 250 ms, which the smallest share of the budget pays for.

**Test.** `TestDominantValidatorDoesNotThrottleADistantPeerInShortEras`, formerly an expected failure.
