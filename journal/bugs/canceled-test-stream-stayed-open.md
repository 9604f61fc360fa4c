# A canceled stream of a test stayed open

**Found by** a run of the API's tests on a busy machine. `TestUnreadSubmissionResultsAreBounded` timed out with one open call.

**Cause.** The test's client never reset that stream. Go's HTTP/2 transport ignores a cancellation while it waits for flow control, and connect's `CloseResponse` closes nothing if the context ends before the response is ready. The server correctly waited for its `IOTimeout`, an hour in this test.

**Fix.** The test's HTTP client closes each response when its context ends. The workload and the assertions are unchanged.

**Test.** Four of six concurrent loops of the test hung within 100 s before. All 6,000 runs pass now.
