# After one overload, the Go client resent a sender's transfers one at a time

**Found by** an independent tester of the recorded history (a model).

**Symptom.** Six clients each submit 8,000 transfers at one node. After one `overloaded`, a sender advanced by 5 to 9 nonces a second on an idle network, and its batch timed out. 5 of 5 runs.

**Cause.** The node refused a sender's lower nonces and accepted 3,072 later ones. Those could not finish, but filled the reduced window. The exemption for nonces below a sent one covered only first sends.

**Fix.** It covers resends too.

**Test.** `TestRefusedNoncesPassAWindowThatHigherOnesFill`. The case then passed 3 of 3 runs.

**Cost.** One retry can exceed the retry budget by a window, which later retries then wait for.
