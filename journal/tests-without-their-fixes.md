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
