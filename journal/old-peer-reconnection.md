# A reconnection of an old validator pauses finality (open)

- **Found by** an independent tester of the signing fixes (a model).
- **Symptom.** With one of four validators stopped and one on the second version, each reset of the latter's connections stopped finality for 3 s. Resets every 2.5 s stopped it for as long as they lasted.
- **Cause.** An old peer cannot confirm a start, so it gets no units for 3 s after each new connection. That keeps a superseded process from publishing a second signature.
- **State.** The delay is kept as a cost of that fix, and ends with the upgrade. Ending it once upgraded peers have confirmed the start again was not tried.
- **Test.** `TestKnownIssueReconnectedOldPeerGetsNoUnits`, an expected failure.
