# Nodes requested a heavier transition too late, and never from a removed validator

**Found by** an independent test of [the limits of thresholds](thresholds-after-a-change.md). In 4 of 57 removals without a fault, all validators kept 41%, and in three of those the removed node had 66%. After one key replacement in four, nodes called 60% unreachable and reached it up to 9 s later.

**Cause.** A retired key signs only the last block, so the first era cannot raise its transition. But nodes asked nobody during that era, at whose end they declare the limit, and they never asked observers.

**Fix.** If a change retires a key, requests begin 0.1 s after it. Otherwise they begin as soon as the first era ends. Each interval also has a request to one observer, and after the retirement of a key each observer is asked once for its transition of any threshold. The store merges the signers of an offered certificate of the last block with its own, since two bare quorums can differ.
Earlier requests alone left the false error in 1 of 36 replacements, for 0.2 s. So a node also declares a new limit only after five requests, which take 6.3 s. It takes the era from most of a certificate's signers, since a hostile one can name any (`TestEraOfOneSignerDoesNotDecideALimit`).

**Cost.** One more request per interval while a transition is below 66%. After the retirement of a key, each observer sends its transition once to each connected validator.

**Open.** If no checkpoint that reaches a validator has the removed key's signature, the transition stays light: a node stops collecting signatures of the last block when it leaves the epoch. That remained in 1 of 55 fault-free removals on busy cores. `TestKnownIssueLateSignatureOfARemovedValidatorRaisesNoTransition` shows that.
A node can still raise a limit that it has declared, if its first requests miss every holder of the heavier transition. The Go client declares the limit by era alone.

**Tests.** `TestSignersOfTwoLightTransitionsAreMerged`, `TestValidatorsFetchAHeavierTransitionFromAnObserver`, `TestLimitIsNotDeclaredWhileItsEpochIsPending` and `TestTransitionThatRetiresAKeyIsRequestedDuringItsFirstEra`.
