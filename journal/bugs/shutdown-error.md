# Open calls ended as `canceled` at shutdown

- **Found by** an independent tester of the API (a model).
- **Symptom.** At SIGTERM an open `Submit` got HTTP 499, which the manual does not list and clients do not retry.
- **Cause.** The handler canceled the calls without a cause.
- **Fix.** They end with `unavailable`, as new calls already did.
- **Test.** `TestShutdownEndsOpenCallsAsUnavailable`.
