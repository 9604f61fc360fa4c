# A replaced nonce leaves unfunded transfers in the pool

- **Found by** an independent tester of the limits on peers and clients (a model).
- **Symptom.** Senders queued 8,500 funded transfers at one node, and replaced each first nonce at another node by a transfer of the whole balance. Another client then got 2,500 retryable `overloaded` refusals, and needed over 80 blocks instead of 7.
- **Cause.** The transfers lose their funds after admission. They keep the ready capacity, while leaders order only 16 per sender and block.
- **Fix.** When a block holds a sender's transfer that the pool did not, the ready transfers beyond the new balance move to a class of their own. They are still forwarded and get their outcomes, but no admission depends on that class.
- **Test.** `TestReplacedNonceFreesTheReadyCapacity`.
- **Cost.** One account read per such sender and block, and memory for up to 8 more blocks of transfers.
- **Failed attempt at a related lead.** Sixteen later unfunded nonces get an account's next nonce refused with `uncovered_limit`. Exempting that nonce exceeded the documented limit and failed `TestRefusedForgeryExpiresNoTransfer`, so it was reverted. The refusal is retryable, and makes the later nonces expire.

## They still took the batches, and the ready capacity once their own was full

- **Found by** an independent tester of clients (a model), and by the developer of the first fix.
- **Symptom.** With 8,000 unfunded transfers at a node, another client got 30 transfers per block and waited 45 blocks instead of 5. Transfers that had arrived before the spending nonce had the same effect. Beyond 8 blocks of them, they stayed ready.
- **Cause.** The first fix freed only admission, and only after a transfer from another node. As the oldest, unfunded transfers got seven eighths of each batch, of which a leader used 16 per sender.
- **Fix.** Each block with a transfer of a sender with over 16 pending recomputes its first unfunded nonce. A batch ends 16 transfers after that. Admission reserves the unfunded capacity, so the move always succeeds.
- **Tests.** `TestUnfundedBacklogDoesNotDelayAnotherSender`, `TestUnfundedTransfersNeverKeepTheReadyCapacity`. On real processes the client now waits 6 blocks.
- **Cost.** One account read per such sender and block. After an incoming payment, the sender's backlog needs about three blocks to regain full speed.
- **Limit.** While the unfunded capacity is full, other senders are limited to 16 pending transfers (`TestKnownIssueFullUnfundedCapacityLimitsOtherSenders`). A node cannot tell a funded backlog from one whose first nonce will be replaced, since the two differ only at another node.
  With bounded memory, no eviction and 16 unfunded transfers per sender and block, it must refuse both. Ordering more of them would remove the defense against transfers without funds.
