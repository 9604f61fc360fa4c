# A returning peer let both homes of a sole quorum sign

**Found by** an independent tester of signing (a model), on real processes, in 3 of 4 runs. It is narrowed, not closed.

**Symptom.** The weights are 7, 1 and 1, and one light validator is down. The heavy one is paused and copied. The copy waits for that peer, and so does the resumed original. When it returned, the chain forked.

**Cause.** The peer confirmed the original, which [refuted the report of a later start](sole-quorum-beside-its-copy.md), and then registered the copy.
A copy that saw the original's unit assumed that its registration halts the original, which is false for a sole quorum.

**Fix.** Such a copy abstains. The original needs a confirmation from 3 s after it connected to the peer, by which time a reachable copy has registered. Both changes only withhold signatures.

**Failed attempt.** With the abstention alone, one of two runs still forked: the copy signed before it saw a unit.

**Tests.** `TestWaitingSoleQuorumAbstainsBesideItsOriginal` and `TestFirstConfirmationOfAReturningPeerRefutesNoTakeover`. On real processes the original halted and the copy voted, in 7 of 7 runs.

**Cost.** After a pause, a false report delays a sole quorum until a connection to an honest peer has lasted 3 s. As before, a running copy can keep the original from its peers, which then report `no_quorum`.

**What remains.** The peer can register the copy after those 3 s, but before a unit of the original arrives (`TestKnownIssueLastPeerReleasesBothHomesOfASoleQuorum`). A restarted original does not wait those 3 s.
Accepting no refutation would let one hostile validator of any weight stall the chain after each pause.
