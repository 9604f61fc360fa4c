# A sole quorum forked when its original resumed after a takeover

**Found by** an independent tester of the core (a model), on real processes, in 4 of 5 runs. It is fixed only for an original that reaches a peer.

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

**Fix for reachable peers,** as in the tester's runs. A moved home [registers at every peer](heavy-validator-misses-a-takeover.md), and first waits 3 s, so that the original detects its pause.
After a pause, the original signs nothing until its peers confirm its start, or for 3 s. While a peer reports a later start and none confirms, it keeps waiting, and the copy's units halt it.
The report is unsigned, so it causes no halt, and one confirmation refutes it. A restarted original waits 3 s for its first response.

**Rejected design,** by reasoning only: no timeout. That stalls A, which needs no mistake of an operator. It would not cover a network of one validator, or an original that is cut off without a pause.

**Cost.** Up to 3 s after a move, and after a pause or start with silent peers. After a pause, a hostile peer can stall the chain while no honest one is reachable, until H restarts.

**Tests.** `internal/replica/heavy_takeover_test.go`. On real processes both homes voted before the fix, and the original halted after it. `TestKnownIssueSoleQuorumSignsBesideItsCopy` shows what remains.
