# A sole quorum forked when its original resumed after a takeover

**Found by** an independent tester of the core (a model), on real processes, in 4 of 5 runs. It is not fixed.

**Symptom.** With weights 7, 1 and 1, the heavy validator is paused and copied. The copy starts after `confirm-moved-home`, and the original resumes. Both finalize different blocks.

**Cause.** Its own weight completes a registration, so neither process needs a peer.

**No complete fix exists.** Validator H is a quorum by itself, and is paused in state S. Take three executions, with equal clocks and random numbers:

| execution | the original | a confirmed copy of S, on another host | the other validators |
| --- | --- | --- | --- |
| A | Resumes, and gets payment x. | Does not exist. | Have crashed. |
| B | Never resumes. | Starts, and gets payment y. | Run. |
| C | Resumes behind a partition, and gets x. | Starts, and gets y. | Run, and reach only the copy. |

In A and B, a correct quorum runs, so the original must finalize x in A, and the copy y in B.
The original has the same disk, clock and messages in C as in A. The copy and every other validator have the same in C as in B.
So no node can tell C from an execution in which it must act as it does, and both homes finalize, with different blocks. Any finite timeout only delays that.

Preventing C takes a stall in A or B, in which a minority stops a correct quorum, or a lock outside the network.

**With reachable peers,** as in the tester's runs, the original could wait for them after a pause, and halt if one reports a later start. That was not implemented.
The report is unsigned, so one hostile validator of any weight could halt the chain. Signed start ids would narrow the bug to C, but change the protocol and the log.

**Test.** `TestKnownIssueSoleQuorumSignsBesideItsCopy`.
