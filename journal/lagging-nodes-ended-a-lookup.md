# Three lagging nodes hid a final transfer

- **Found by** an independent tester of the clients (a model).
- **Symptom.** With one validator and three archives whose links were just cut, `lookup` and `proof` gave `pending` or `not_found` after `transfer` had succeeded with the same list.
- **Cause.** Three negative responses ended the search. One `pending` also skipped the nodes that hold every block.
- **Fix.** Those nodes are searched after `pending` too, for 4 s. Then up to 8 further nodes have 2 s to prove the transfer, so a list of up to 11 is searched in full.
- **Cost.** A negative result takes up to 8 more calls. Beside an unresponsive node, `not_found` takes 2 s longer, and fails with a shorter deadline; `pending` takes up to 6 s longer.
- **Limit.** Absence has no proof. In a longer list, all the called nodes can lag; calling 300 for each miss would multiply the load of pollers by 100.
- **Tests.** `TestThreeNegativeResponsesDoNotHideAFinalTransfer`, `TestUnresponsiveArchiveDoesNotBlockAPendingResult`.
