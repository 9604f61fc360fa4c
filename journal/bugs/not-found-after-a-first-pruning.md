# A paid transfer was not found after the validators first pruned

- **Found by** an independent tester of the recorded history (a model).
- **Symptom.** `LookupTransfer` returned `ErrNotFound` in 10 of 40 clients, although a listed archive held the transfer.
- **Cause.** The client cached for a minute which nodes hold every block. Three that had pruned since then ended the search before it reached the archive.
- **Fix.** In that search, a `not_found` counts only if the node's status shows block 1 after the response. Otherwise the search continues. That also covers archives with gaps, and `GetProof`.
- **Cost.** One status call per such response.
- **Test.** `TestNodesThatPrunedAfterTheirStatusDoNotConfirmNotFound`.
