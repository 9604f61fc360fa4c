# Release 0.5.0 opened an upgraded home

**Found by** an independent test of the operator's tools. After the activation of rules version 3, 0.5.0 advised moving intact block files away, where the manual promises a refusal.

**Cause.** The format version was still 2, although the blocks, the log and the index directory have new contents.

**Fix.** A migration without steps raises it to 3 at the first start. On a full disk it overwrites the version file in place, because an archive prunes only after the migration.

**Test.** `TestFormatVersionRisesAboveThatOfRelease050`. On real processes, 0.5.0 refuses the home before and after the activation.

**Cost.** A home cannot return to 0.5.0 before the activation either. The manual has never offered that.
