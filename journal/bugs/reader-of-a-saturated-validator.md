# A block reader at 10% fell behind

**Found by** the testbed's rule P4, in four runs at full size under attack, two of them with 0.5.0.

**Cause.** The threshold was a wrong lead. Each testbed reader has one node, and the reader at 10% always gets validator 1. Readers at 33% and 50% fell behind in twelve other runs.

| run | the rule's height | the node's | the reader's | readers' CPU time at the node |
| --- | --- | --- | --- | --- |
| `fork-bomb`, 0.5.0 | 1,893 | 1,915 | 1,687 | 3.2 s |
| slow leaders, 0.5.0 | 491 | 464 | 434 | 5.4 s |
| slow leaders | 474 | 448 | 407 | 5.6 s |
| slow leaders | 485 | 468 | 471, after that sample | 4.1 s |

In the last three, the node itself was behind, and was repeatedly `catching_up`. In the first, its machine had no idle time and lost 22% to the hypervisor, and four of its validators fell back to certified blocks.
A bulk call was waiting for its budget at the end of each run. That budget is 3.75% of a busy validator, and counts elapsed time, so it [yields to consensus](../decisions/api-budget.md) on a saturated core.

**No change.** A larger budget would come from the rounds that the validator already misses. A stream with a second node leaves the slow one after 2 s, and the manual says to serve readers from an observer.

**Test.** `TestKnownIssueReaderOfASaturatedValidatorFallsBehind` models the budget in virtual time. Steps that take five times their CPU time leave a reader 20 s behind after 600 blocks.
