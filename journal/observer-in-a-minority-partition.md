# An observer stayed with a minority partition for over 10 s

**Found by** an independent tester of peer connections (a model), on real processes.

**Symptom.** With its four validators cut off from the other nine, an observer served the quorum's blocks only after 11 to 13 s.

**Cause.** The first replacement of a validator came 10 s after the node reported `no_quorum`.

**Fix.** In the first 10 s of `no_quorum`, an observer with four connections replaces one every 2 s. The same case took 5 s.

**Test.** `TestObserverWithoutAQuorumReplacesAValidatorWithinSeconds`.

**Cost.** Up to four more handshakes per observer and stall.
