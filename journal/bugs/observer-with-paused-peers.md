# Paused validators took their observer out of service for 29 s

**Found by** an independent tester of request histories (a model), on real processes.

**Symptom.** The four validators of an observer were paused while a quorum went on. The observer served the new blocks 29 s later.

**Cause.** It replaced one connection per 10 s, the oldest, and only after 10 s in the urgent state. An unanswered probe closed a connection after 30 s.
The probe interval also grew with the number of validators, to 90 s at 300, although an observer has four connections.

**Fix.** An observer probes after 2 to 3 s of silence. It replaces every validator whose host has acknowledged the probe and whose process has not responded within 2 s plus four network delays.
The acknowledgment, which only Linux reports, tells a paused process from a queue on the observer's own link.

**Test.** `TestObserverReplacesPausedValidatorsWithinSeconds`. On real processes the observer served the quorum's new blocks after 0.5 to 2.5 s, in six runs with three or four paused peers.

**Cost.** A validator that pauses for over 4 s can lose its observers to other validators.
