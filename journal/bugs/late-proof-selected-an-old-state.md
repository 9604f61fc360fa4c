# A late proof made the client select an old state

**Found by** an independent tester of the clients (a model). The first row is a regression of [an earlier fix](one-lying-node-of-two.md). The last came from checking the other reads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `account --genesis` printed a stale node's balance if the current node's certificate failed once or took 4.5 s. | One attempt of 4 s decided that a height was false. | The proof has 10 s and three retries. After that, only a current report can replace it. If all reports are stale, other nodes have 10 s to respond. |
| `history --genesis` was empty beside a node that reported height 5, if the honest archive took 1.1 s per call. | A height and its proof shared 2 s. | With fewer than three responses, each higher report gets the same 10 s and retries. |
| In a test, one failed certificate request dropped the only page with entries. | One attempt of 2 s. | The same 10 s and retries. |

**Tests.** `TestFailedProofRequestDoesNotSelectAnOlderReport`, `TestStaleReportDoesNotReplaceAnUnprovedOne`.

**Cost.** A false height adds 10 s instead of 2 or 4 s, and fails a call with a shorter deadline. If every honest node is stale, it fails a proved balance. A proof that takes over 1 s is requested twice.

**Limit.** Only a timeout distinguishes a false height from a slow proof. A node that exceeds it counts as not responding.
