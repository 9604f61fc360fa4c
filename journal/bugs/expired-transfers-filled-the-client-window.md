# Expired transfers filled the Go client's window

**Found by** an independent test of the stored seals, in two forms. After an upgrade, 9,000 resent transfers that waited for rebuilds delayed the same client's new payments by up to 3.4 s.
And a new client that resent 10,000 expired transfers to an idle node refused 5,905 as `overloaded`, unsent.

**Cause.** Expired transfers shared the backlog and the windows of new ones, although they use no pool. The client also judged the expiry by the time of its last result, which is zero at the start.
After the first result, the waiting transfers therefore seemed to have expired in the backlog.

**Fix.** A transfer that is past its expiry at the start has a separate backlog, and a separate window at each node. Both windows together stay below a stream's limit.
The present is estimated from the last certified block time, or is the local clock before the client has read one. It only selects the backlog: a result still needs its proof.

**Tests.** `TestExpiredTransfersDelayNoNewPayment`, `TestNewClientSendsExpiredTransfersBeyondItsWindow`.

**What remains.** Until a client has read a block time, a wrong local clock selects the wrong backlog. A slow one brings the earlier behavior back (`TestKnownIssueSlowClockRefusesExpiredTransfers`), and with a fast one a transfer that expires in the backlog is sent and proved expired instead of refused.
Both backlogs share the budgets of hedges and retries.
