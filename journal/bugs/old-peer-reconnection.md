# A reconnection of an old validator paused finality

- **Found by** an independent tester of the signing fixes (a model).
- **Symptom.** With one of four validators stopped and one on the second version, each reset of the latter's connections stopped finality for 3 s. Resets every 2.5 s stopped it for as long as they lasted.
- **Cause.** An old peer cannot confirm a start, so it got no units for 3 s after each new connection. That keeps a superseded process from publishing a second signature.
- **Fix.** The delay ends once upgraded peers [confirm the start](superseded-process-sends-units.md#peers-that-missed-the-takeover): a third of the weight, or any that form a quorum with the old ones. Without one, it remains.
- **Test.** `TestReconnectedOldPeerGetsUnitsAfterAConfirmation`.
