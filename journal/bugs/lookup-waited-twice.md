# A look-up waited twice for a paused node

- **Found by** an independent tester of the operator's tools (a model), in [an unreleased fix](lagging-nodes-ended-a-lookup.md).
- **Symptom.** With one of four nodes paused, `not_found` took 4.5 s instead of 2.5 s. With `--timeout 3s` or `4s`, 12 of 12 look-ups failed.
- **Cause.** The client waited 2 s for that node's status, and then 2 s for its look-up.
- **Fix.** The two calls are concurrent. In the rerun, all 12 gave `not_found` within about 2.5 s.
- **Cost.** An archive can get the look-up twice.
- **Test.** `TestSearchOfOtherNodesDoesNotWaitForTheirRetention`.
