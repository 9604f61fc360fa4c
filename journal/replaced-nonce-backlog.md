# A replaced nonce leaves unfunded transfers in the pool (partly fixed)

- **Found by** an independent tester of the limits on peers and clients (a model).
- **Symptom.** Senders queued 8,500 funded transfers at one node, and replaced each first nonce at another node by a transfer of the whole balance. Another client then got 2,500 retryable `overloaded` refusals, and needed over 80 blocks instead of 7.
- **Cause.** The transfers lose their funds after admission. They keep the ready capacity, while leaders order only 16 per sender and block.
- **Fix.** When a block holds a sender's transfer that the pool did not, the ready transfers beyond the new balance move to a class of their own. They are still forwarded and get their outcomes, but no admission depends on that class.
- **Test.** `TestReplacedNonceFreesTheReadyCapacity`.
- **Cost.** One account read per such sender and block, and memory for up to 8 more blocks of transfers.
- **Remains.** Beyond that capacity they stay ready (`TestKnownIssueReplacedNonceLeavesUnfundedReadyTransfers`). Memory must be bounded, an orderable transfer is never evicted, and a block takes only 16 unfunded transfers of a sender, so some backlog always ends in refusals.
- **Failed attempt at a related lead.** Sixteen later unfunded nonces get an account's next nonce refused with `uncovered_limit`. Exempting that nonce exceeded the documented limit and failed `TestRefusedForgeryExpiresNoTransfer`, so it was reverted. The refusal is retryable, and makes the later nonces expire.
