# Relays forwarded an oversized proposal after its round

- **Found** in the logs of two runs of `fork-bomb` on 300 validators, while sorting the slowest 1% of the transfers.
- **Symptom.** After 3 of 10 stuffed proposals of 2 MiB, up to four rounds took two to six times as long. Those rounds had a quarter to a half of the slowest 1%.
- **Cause.** Relays dropped an oversized proposal only in its own round, and only after five blocks of the era. Such a proposal takes longer to send than its backup's, so its shards often came later. The link to the slow rounds is inferred; the test shows the relaying.
- **Fix.** A relay also drops it after the round, unless the DAG has a confirmable proposal of that leader. Before five blocks, it uses three times the payload limit.
- **Test.** `TestRelaysDropAnOversizedProposalAfterItsRound`.
- **Cost.** An honest rival of the confirmed proposal with an unusually large bundle must be fetched.
