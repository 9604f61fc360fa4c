# Standbys continued a chain beyond its export

- **Found by** a review of the manual, which called it a limit.
- **Symptom.** A standby takes the lease of a stopped home within seconds. So the chain kept finalizing payments after half of its validators had exported, and the build accepted their exports.
- **Cause.** An export retired a home, but the build counted on its key.
- **Fix.** An export counts only while its home has the key's lease, and a third of the weight must count. The chain is then stalled, and grants no lease ([design](../decisions/end-of-an-exported-chain.md)).
- **Test.** `TestStandbyCannotContinueTheChainBeyondAnAcceptedExport`.
- **Cost.** A home that was exported before a lease changed must catch up and be exported again.
