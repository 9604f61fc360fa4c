# The second verification hid reported blocks

**Found by** an independent tester of storage (a model), on real processes. [An earlier fix](adopted-block-before-a-gap.md) caused both cases.

**Symptom.** An archive of the first version that the third had upgraded reported height 90, and 64 after the next upgrade; `export` refused. It also lost up to 35 blocks before each gap.
The latter happened too if `confirm-moved-home` or `discard-signing-state` preceded the first start.

**Cause.** The anchors were an unsealed segment, a missing `certificate` and an unconverted log. The third version removes all three, and the commands remove the last.

**Fix.** With `version1-verified`, every stored block is anchored unless a proof contradicts it. The commands first write `data/first-version-log`, and a lost log counted as unconverted ([which was wrong](upgrade-trusted-blocks-without-evidence.md)).
A fetched block that contradicts its stored predecessor moves the uncertified blocks before it to an unproven file. The node then stops, because only a start drops their index entries.
On real processes with a planted block, a node that is no archive then left the withheld heights empty, so it now fetches a gap that starts at an unproven block.
No rule of validity, finality or signing changed.

**Tests.** `TestSecondVerificationKeepsEveryUncontradictedBlock`, `TestCommandsPreserveTheReleaseOfTheLog`, `TestFetchedSuccessorReplacesAnAdoptedBlock`, `TestBlockThatReplacesAnUnprovenOneIsFetchedAfterACertifiedBlock`.
`TestUnanchoredBlocksBeforeAGapAreServedOnlyOnceProven` lost its cases with `version1-verified`, which required this bug.

**Cost.** A home that the third version upgraded serves an adopted block before a gap, as that version did, until it fetches or [imports](import-kept-adopted-blocks.md) the successor (`TestKnownIssueThirdVersionHomeKeepsAnAdoptedBlock`).
Its files equal those of a home whose block is real, so one of the two answers must be wrong. The real block needs no fault, and the adopted one needs a hostile leader and a torn write.

**Rejected.** A missing `certificate` alone as the sign of the first version: an error of `export` tells operators to remove that file.

## Two more cases

Leads of independent testers of storage (models) showed both in tests.

- A first start that ended at an unanchored block left `version1-verifying`, so the next start verified the blocks appended since, and withheld reported ones before a new gap. The next appended block now ends the upgrade. Test: `TestSuccessorOfAnUnanchoredBlockEndsTheUpgrade`.
- An interrupted first start of the third version had sealed the active segment. Its empty `version1-verifying` now counts as that segment, and this version never writes an empty one. Test: `TestUpgradeThatTheThirdReleaseInterruptedKeepsTheBlocksOfTheFirst`.

**Limit.** A home of the first version that stopped without an active segment looks like one that the second has repaired, and is treated so.
