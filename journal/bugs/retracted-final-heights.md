# A node retracted final blocks after a restart or in catch-up

**Found by** independent testers of client histories and of storage (models). After a restart, or on entering `catching_up`, `final_height` fell and
final transfers became `unknown` or `unavailable`. A validator that rejoined went back 100 to 180 blocks for some milliseconds.

**Cause.** There were two sources of heights. A current node used the logged ones. Any other used the store's latest certificate, which is a round
behind a summit, but ahead of the log during catch-up. Each change of state could therefore lower the answer.

**Fix.** The logged heights are the only source. The replica publishes them before the API opens and in every state, and the status reads the same value.
A validator whose core does not run logs the progress of catch-up once a second. A height at up to 33% is raised only together with a logged
[proof](lost-proofs-of-reported-blocks.md) of that threshold.

**Tests.** `TestReportedBlocksAreServedInEveryState`, `TestCertificateOfCatchUpIsNotServedBeforeItIsReported`, and the original assertion of
`TestTransferCommandReportsWhatWasPaid`, which had been loosened to accept this bug. The simulator and the testbed's checker both excused a lower height in
`catching_up`; they no longer do.

The stricter simulator then showed that the first version reported lost blocks again before the store had synced them
(`TestRefetchedBlocksAreDurableBeforeTheyAreReportedAgain`).

**Cost.** A block whose summit proof is below 33% is reported a round later, with its certificate. Clients that check proofs waited for that already.
The rule only delays a report, so the safety argument is unchanged.
