# Some tests had never been run without their fixes

**Found by** the developers (models), in their own reports. Each fix of `verify.js` and of the pool's unfunded transfers was then removed in turn.

All existing tests failed without the fix that they name. Seven removals failed none of them:

| Removed | New test |
| --- | --- |
| `verify.js` uses the strict JSON parser, checks the threshold, and requires `applied` (three removals) | `verify.test.js`, which runs the program |
| `proof.js` uses the ZIP-215 check | a certificate in `proof.test.js` |
| An amount above the whole balance is an overdraft also below a queued nonce | `TestOverdraftThatFillsAGapRefusesNoFundedTransfer` |
| An ordered overdraft stops parking later transfers | `TestOrderedOverdraftParksNoLaterTransfer` |
| A replaced nonce leaves the funded transfers ready | `TestReplacedNonceLeavesTheFundedTransfersReady` |

Each new test fails with its removal. No product code changed.

## Signing, freshness, state proofs, storage and the API

Another reviewer (a model) made 89 such removals. 26 failed none of the nearby tests, and 22 of them now do:

| Removed | New test |
| --- | --- |
| The core loses its signer after a pause; queued units pass the fence again; a probe's time is not in the future | `pause_detection_test.go` |
| A relayed confirmation counts from its request; a validator without signing state ignores a relayed query | `relayed_requests_test.go` |
| A copy registers only once verified, waits for other copies, and discards inventories at an interruption | `takeover_order_test.go` |
| The signature check of a repeated start-up response | `TestForgedHeaderInARepeatedResponseCausesNoDisconnection` |
| A statement signs its height and lag; a validator states its lag, needs statements while it abstains, and notes old peers | both `freshness_test.go` |
| Three checks against a false proof of an account or of its absence | `foreign_genesis_test.go`, `state_proof_test.go` |
| A full pool evicts pending calls first | `TestFloodOfPendingCallsEvictsNoStartedCall` |
| A restore keeps the blocks below a known certificate | `TestRestoreWithholdsNoBlockBelowAKnownCertificate` |
| Four lines that give the replica its optional callbacks | `TestNodeSetsTheReplicaCallbacksForSigningAndFreshness` |
| The timer of the pause check; a new connection needs confirmations since the pause; an unverified copy loses its signer | `pause_guards_test.go` |

Without `logAcceptedUnits` in `verifyCopiedLog`, the simulator's `TestCopyVotesAfterARestartDuringAnInterruptedTakeover` fails.
