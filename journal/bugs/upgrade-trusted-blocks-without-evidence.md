# The upgrade trusted adopted blocks without evidence

**Found by** an independent tester of upgrades (a model), on real processes. [An earlier fix](second-verification-hid-blocks.md) caused these cases.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A forged block was served that the third version had withheld. | That version's `version1-deferred` lists unanchored blocks too. | The list has a new name, and the old one is never read. | `TestDeferredFileOfTheThirdReleaseIsNotTrusted` |
| Without `certificate` and its log, a home of the second version served a forged block. | A missing log counted as one of the first version. So did a discarded one, since a start removes its marker first. | Only a log in that format counts, or the marker that records one. | `TestCommandsPreserveTheReleaseOfTheLog` |
| With the third version's empty `version1-verifying` too, `export` wrote forged balances. | The same. | The same. | The same. |
| After a bit flip, a forged block replaced a certified one. | `version1-verified` anchored the blocks of covered segments, which the third version never served. | It anchors only blocks that a read returned, and that the ledger's chain does not contradict. | `TestCoveredAdoptedBlockDoesNotReplaceADamagedOne` |

One case of `TestCommandsPreserveTheReleaseOfTheLog` required the bug, and now forbids it. No rule of validity, finality or signing changed.
On real processes with blocks of a twin network, each case gave a wrong answer before the fix and none after it. Undamaged homes with a gap kept every reported block on five upgrade paths.

**Cost.** Real blocks without a certificate wait for a proof if the third version had deferred them, or if a home of the first version has lost its log.

**Not fixed.** A home that the third version upgraded still serves an adopted block that it served before (`TestKnownIssueThirdVersionHomeKeepsAnAdoptedBlock`): that report is also the only evidence for a real one.
