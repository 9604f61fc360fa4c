# Nodes requested a heavier transition too late, and never from a removed validator

**Found by** an independent test of [the limits of thresholds](thresholds-after-a-change.md). In 4 of 57 removals without a fault, all validators kept 41%, and in three of those the removed node had 66%. After one key replacement in four, nodes called 60% unreachable and reached it up to 9 s later.

**Cause.** A retired key signs only the last block, so the first era cannot raise its transition. But nodes asked nobody during that era, at whose end they declare the limit, and they never asked observers.

**Fix.** If a change retires a key, requests begin 0.1 s after it. Otherwise they begin as soon as the first era ends. Each interval also has a request to one observer, and after the retirement of a key each observer is asked once for its transition of any threshold. The store merges the signers of an offered certificate of the last block with its own, since two bare quorums can differ.
Earlier requests alone left the false error in 1 of 36 replacements, for 0.2 s. So a node also declares a new limit only after five requests, which take 6.3 s. It takes the era from most of a certificate's signers, since a hostile one can name any (`TestEraOfOneSignerDoesNotDecideALimit`).

**Cost.** One more request per interval while a transition is below 66%. After the retirement of a key, each observer sends its transition once to each connected validator.

**The retired key's own signature.** In 1 of 55 fault-free removals on busy cores, no node had it. Peers close that key's connections at the change, so a late validator often loses the last bundle, and takes the epoch with the certificate of its peers.
It now adds its own last unit to that transition. If it completes the checkpoint before it has named the last block, it signs one more ordinary witness. In the simulator, with 20 or 30 ms of extra latency, the light transitions fell from 32 of 32 runs to none.

**Open.** A validator that has not finalized the last block when its peers leave signs nothing (`TestKnownIssueRetiredKeyThatMissesTheLastRoundsRaisesNoTransition`): 4 of 16 runs at 40 ms, and 14 of 16 at 120 ms, in rounds of about 30 ms.
The earlier expected failure on real nodes dropped all messages of that validator for 16 rounds. It was thus absent, and the window rule kept it from signing, so this test replaces that one.
It could sign the certified commit without a unit. That was rejected, since the bound of a certificate needs signers that have followed the validity rules and executed the block.
A node can still raise a limit that it has declared, if its first requests miss every holder of the heavier transition. The Go client declares the limit by era alone.

**Tests.** `TestTransitionGetsTheSignatureOfARetiredKeyThatArrivesLate`, `TestRetiredKeySignsTheLastBlockAfterItsCheckpoint`, `TestSignersOfTwoLightTransitionsAreMerged`, `TestValidatorsFetchAHeavierTransitionFromAnObserver`, `TestLimitIsNotDeclaredWhileItsEpochIsPending` and `TestTransitionThatRetiresAKeyIsRequestedDuringItsFirstEra`.
