# `refused` beside `final` in one response

- **Found by** an independent tester of the API (a model).
- **Symptom.** A request listed each of 25 transfers twice. Some copies were `final` and others `refused` with `uncovered_limit`.
- **Cause.** The run before the signature check counted every copy against the limits, and its refusals are never revised.
- **Fix.** That run counts a nonce once, and leaves its other offers to the run after the check.
- **Test.** `TestCopiesInOneSubmissionAreCountedOnce`.
- **Cost.** The copies' signatures are checked, within the connection's budget.
