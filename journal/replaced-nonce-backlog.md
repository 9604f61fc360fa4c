# A replaced nonce leaves unfunded transfers in the pool (open)

- **Found by** an independent tester of the limits on peers and clients (a model).
- **Symptom.** Senders queued 8,500 funded transfers at one node, and replaced each first nonce at another node by a transfer of the whole balance. Another client then got 2,500 retryable `overloaded` refusals, and needed over 80 blocks instead of 7.
- **Cause.** The transfers lose their funds after admission. They keep the ready capacity, while leaders order only 16 per sender and block.
- **Options.** None is implemented. Moving them to the parked class only doubles the work needed, as that class is bounded too. Evicting them breaks the rule that an orderable transfer is never evicted, and ordering them faster breaks the limit on unfunded transfers in a block. Funded transfers can take the same capacity, but have to be sent continuously.
- **Test.** `TestKnownIssueReplacedNonceLeavesUnfundedReadyTransfers`, an expected failure.
