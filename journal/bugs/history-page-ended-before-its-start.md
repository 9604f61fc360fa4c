# A history page ended before its start

- **Found by** two independent testers, of the clients and of the recorded history (models).
- **Symptom.** With two honest archives, a poller that continued at `FinalHeight + 1` got 21 of 595 deposits again, and 6,222 repeats if one archive was cut off for 3 s. `VerifyHistory` rejected 54 of 950 complete histories.
- **Cause.** One page had the entries of the leading archive. The next was empty, and had the lagging archive's lower `FinalHeight`.
- **Fix.** A last page never ends before `From`. If it starts inside a block that the archives have not confirmed, the proved block completes it, or the call fails.
- **Cost.** That block's download. For a `From` beyond the chain, `FinalHeight` is the height before it, not the archive's.
- **Test.** `TestLastHistoryPageDoesNotEndBeforeItsStart`.
