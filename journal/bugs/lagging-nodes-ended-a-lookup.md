# Three lagging nodes hid a final transfer

- **Found by** an independent tester of the clients (a model).
- **Symptom.** With one validator and three archives whose links were just cut, `lookup` and `proof` gave `pending` or `not_found` after `transfer` had succeeded with the same list.
- **Cause.** Three negative responses ended the search. One `pending` also skipped the nodes that hold every block.
- **Fix.** Those nodes are searched after `pending` too, for 4 s. Meanwhile, all other listed nodes have 2 s to prove the transfer.
- **First attempt.** It called only 8 further nodes, so all the called nodes of a list of over 11 could lag. It also [waited twice](lookup-waited-twice.md).
- **Cost.** A negative result calls every listed node, 300 instead of 3 in the largest network, so pollers should list few. Beside an unresponsive node, `not_found` takes 2 s, and fails with a shorter deadline; `pending` takes up to 4 s.
- **Limit.** Absence has no proof. All the nodes that respond in time can lag.
- **Tests.** `TestThreeNegativeResponsesDoNotHideAFinalTransfer`, `TestUnresponsiveArchiveDoesNotBlockAPendingResult`.
