# One false height made `blocks` and `history` time out

- **Found by** an independent tester of the clients (a model). A regression of [an earlier fix](late-proof-selected-an-old-state.md).
- **Symptom.** Beside a node with a false high height, or an archive of a longer chain, both commands failed after 10 s.
- **Cause.** Such a height yields after 12 s, and the default `--timeout` was 10 s.
- **Fix.** The default of both commands is 30 s.
- **Cost.** They take 13 to 14 s beside such a node, and still fail with a shorter `--timeout`. An unreachable `--to` fails 20 s later.
- **Test.** `TestFalseHeightDoesNotExhaustTheDefaultTimeout`.
