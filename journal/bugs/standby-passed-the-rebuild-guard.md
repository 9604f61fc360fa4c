# A standby responded for its holder in a rebuild

**Found by** an independent test of the core.

**Symptom.** `rebuild-signing-state` passed although a holder with a later unit of the key was cut off, and the honest key was banned. With one rebuild at each of two sites, the chain forked and a balance was spent twice.

**Cause.** The guard needs a response from every validator, and took one without signing state, because several homes can be lost together. A standby gives the same response.

**Fix.** Such a response counts only for a validator that the operator names with `--lost` ([why a flag](../decisions/weight-of-a-standby.md)). The rebuild asks for the holder through a relay, and a standby's inventory no longer replaces its holder's.
A former holder does not count either: it states no signing state once it has a checkpoint that moved its lease, and a response from an era before the key's current lease is none.

**Tests.** `TestRebuildRefusesTheResponseOfAStandby` and `TestRebuildReachesAHolderBehindItsStandbyThroughARelay`. Both original cases pass.
The tests and scenarios that rebuild one of several lost homes now pass `--lost`, and `TestRebuiltSigningStateResumesTheSameChain` checks the refusal without it.

**Cost.** A rebuild beside other lost homes needs the flag. The refusal prints it with the names.
