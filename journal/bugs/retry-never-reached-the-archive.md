# The retry of a pruned payment never reached the archive

- **Found by** an independent tester of the clients (a model), on real processes.
- **Symptom.** With one archive among 21 or 301 listed nodes, 9 of 10 retries of a paid transfer ended as `unknown` with `nonce_pruned`.
- **Cause.** The client tried 8 nodes without regard to the blocks that they hold.
- **Fix.** With over 8 nodes, the first such response starts the status queries that look-ups use. Retries prefer a node that holds every block. In the rerun, 10 of 10 were final.
- **Cost.** One status query per node and minute, while that reason occurs.
- **Limit.** The result is still `unknown` if the archive's status takes over 2 s, or if 7 other nodes falsely claim every block.
- **Test.** `TestRetryOfAPrunedNonceReachesTheArchiveAmongManyNodes`.
