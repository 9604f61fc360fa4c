# An observer stayed with a minority partition for over 10 s

**Found by** an independent tester of peer connections (a model), on real processes.

**Symptom.** With its four validators cut off from the other nine, an observer served the quorum's blocks only after 11 to 13 s.

**Cause.** The first replacement of a validator came 10 s after the node reported `no_quorum`.

**Fix.** In the first 10 s of `no_quorum`, an observer with four connections replaces one every 2 s. The same case took 5 s.

**Test.** `TestObserverWithoutAQuorumReplacesAValidatorWithinSeconds`.

**Cost.** Up to four more handshakes per observer and stall.

## Its transfers still went to the minority

An independent tester of the recorded history (a model) saw a transfer take 17.4 s, 10 s of them after the observer was ready again.
Each repetition went to a random connected validator, up to 4 s apart. An observer now skips those that stated `catching_up` or `no_quorum`
in the last 10 s, unless all did, and resends at once when it leaves one. Nine trials then took 3.5 to 7.1 s.
Test: `TestObserverForwardsToItsOnlyValidatorWithAQuorum`. Cost: a few more repetitions at the start of a stall.
