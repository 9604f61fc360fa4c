# A node gave an old state as current at the end of a short fault

**Found by** an independent tester of the recorded history (a model). Only calls that were open when the fault ended showed it.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After SIGSTOP for 14 s, 5 of 20 balances were that old and had `is_current`, and 2 of 20 statuses were `observing`. | The call ran before the consensus loop. | A heartbeat that is over 5 s old makes reads stale, and a ready node `catching_up`, until 1 s after the next one. | `TestReadIsStaleAfterAPause` |
| After a partition of 1.2 s, `blocks` and `history` exited with 0 without a final payment, and 7 of 20 nonces were old. | The first two steps of the backlog satisfied `wait_for_new_blocks`. | After an interval without blocks, the wait lasts as long again, up to 1.5 s, and then until the node has a quorum. | `TestFreshReadWaitsForTheBacklogOfAPartition` |

**Failed attempt.** With half of the interval, 1 of 10 nonces was still old. With the whole, 0 of 30 were.

**Cost.** Up to 1.5 s for a nonce or a final height just after a stall. With regular blocks, the second one takes about that interval anyway.

**Remained.** The wait is no proof: a backlog that drains more slowly still ended it early, as for 1 of 20 nonces after the pause. A [read index](old-nonce-behind-a-slow-link.md) fixed that.

**Exact attempt, not kept.** A prototype made a voting validator wait for the height of a proposal that cites one of its units from after the call.
On four idle validators, the median wait rose from 0.52 to 1.27 s, which precedes every first payment. After pauses of 1.5 to 14 s neither it nor the current wait gave an old height, so the run showed no gain.
It cannot cover observers and archives, which sign no units, and it never ends at a distant validator whose units arrive after their short era.
