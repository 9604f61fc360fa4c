# In a stall, a proved balance with a deadline of 10 s failed

- **Found by** an independent tester of the clients (a model). A regression of [an earlier fix](late-proof-selected-an-old-state.md).
- **Symptom.** With two of four validators paused, `account --genesis --timeout 10s` failed with "no valid certificate".
- **Cause.** If all reports were stale, the client waited 10 s for other nodes, which left no time for the proof.
- **Fix.** That wait is limited to two thirds of the remaining time, but not to less than 4 s.
- **Cost.** With a deadline below about 17 s, a slow current node counts as not responding after 4 to 10 s, and the result is then a stale node's proved state. The command's default of 2 minutes is not affected. For that cost, [the fix was undone](short-deadline-selected-an-old-state.md).
- **Test.** `TestUnresponsiveNodeDoesNotExhaustTheAccountDeadline`.
