# A change from a stall still left no quorum

**Found by** an independent test of the last fixes, with seven real validators and default settings. An operator submitted `validator leave` in a stall. It applied after the stall and left four running validators of six.

**Cause.** A leader held changes back for 16 rounds after a stall that it had noticed. A paused validator noticed none (4 of 4 trials), and the hold ended one round before validators that had failed in the stall became inactive (3 of 51).

**Fix.** A leader needs [citations that show a live quorum of the new set](../decisions/live-quorum-of-a-change.md). The hold and its three triggers are gone.

**Test.** `TestChangeCountsNoValidatorThatHasFailedBeforeOrInAStall`. Its cases with a pause fail without the fix at every seed. `TestChangeCountsNoFailedValidatorInItsLastActiveRound` fails with the hold. It cuts validators off where the report restarted them, since their lease requests usually ended the era before that round.
`TestNewSetFetchesTheLastBlocksFromARemovedValidator` relied on the bug: it submitted a removal while the whole new set was cut off. It now cuts the links at the proposal.

**Cost.** A change applies about four rounds later, and no longer 16 rounds after a stall or a restart.
