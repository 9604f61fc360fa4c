# On a halted chain, a validator never fetched what it lacked

- **Found by** two independent tests of the operator's tools (models).
- **Symptom.** After a halt, a validator with a damaged block or ledger stayed in `catching_up` and sent no request. So did one that had been offline for its rotation and the halt.
- **Cause.** `resumeCore` returned for a chain without rounds before the branch that starts catch-up when the store is behind the log.
- **Fix.** Catch-up starts first.
- **Test.** `TestValidatorOfAHaltedChainFetchesLostBlocks`.
