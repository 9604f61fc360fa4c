# A node that had lost data retracted blocks before a limiting change

**Found by** a review of the responses that `historycheck -scenario validator-changes -seed 31` only noted.

**How it showed.** An archive had reported height 136 at 44%. The change after height 140 was certified at 38%, and the archive then lost its home.

1. Once ready, it refused the earlier blocks with `threshold_unreachable`, although other nodes served them at 44%.
2. After a further restart it gave `final_height` 12, without `is_stale`.

**Cause.**

1. The refusal did not distinguish the blocks after the change from earlier ones whose certificates the node lacks.
2. A rewrite of the log dropped the height of the loss once the node had passed it at 66%. That comparison ignored the limits of transitions.

**Fix.** For a block before the change and up to the height of the loss, the node responds with `unavailable`, so clients try another node. The log always keeps that height.

**Cost.** A node whose own threshold a change limits stays in `catching_up` after a loss of data or a late first start, now also across restarts, until it has a later anchor or a lower threshold.

**A node that was absent.** An independent test found the first symptom in a new home from `init`, which has lost nothing, and in every resend. Catch-up omits heavier certificates, so any node that fetches the end of an epoch after its start may lack them.
It now logs that epoch's last height, and gives `unavailable` up to it. A resend gets the retryable `catching_up` in both cases (`TestLateNodeDoesNotDeclareAnEarlierPaymentUnreachable`, `TestResendIsRetryableAtANodeThatMayLackItsCertificate`).

**A node that was paused or cut off.** An independent test of the core got the first symptom without a restart, because only the first catch-up of a process logged the height.
Observers get every epoch from a peer, so that alone shows no absence. A node now also logs the height if, when the epoch arrives, it is in `catching_up`, its state is stale, or it is over 4 blocks and 1 s behind the epoch's end.
A node that followed live keeps its definite response (`TestRunningObserverRecordsAMissedHeightOnlyAfterAnAbsence`).

**Limits.** Such a node does not fetch those certificates: peers offer only their latest of each threshold, and validators prune the others. A client that lists only such nodes still ends its own proof search with `threshold_unreachable`.
An absence that meets none of the three conditions, such as a pause below 5 s whose blocks wait in the socket, logs no height.

**Tests.** `TestNodeThatLostDataDoesNotDeclareAnEarlierBlockUnreachable`, `TestLostHeightSurvivesARewriteOfTheLogAtTheHighestThreshold`.
