# A restart reset the faucet's limits

**Found by** an independent test of the clients.

**Symptom.** After a restart of its node, the faucet paid one recipient again within seconds.

**Cause.** The grants were only in memory.

**Fix.** The faucet appends each grant to `data/faucet-grants.jsonl` and syncs it before it signs the transfer, and refuses a grant that it cannot store. It rewrites the file at its first grant after a start or a failed write, and once over half of the lines are outdated.

**Cost.** One sync per grant. The file has the addresses of recent clients. A crash between the sync and the submission counts a grant that was not paid.

**Tests.** `TestFaucetLimitsOutlastARestart`, `TestFaucetCountsExactlyTheStoredGrants`, `TestGrantLogSurvivesFailedAndPartialWritesAndStaysShort`.
