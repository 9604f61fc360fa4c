# Catch-up accepted padding and unsolicited failures

**Found by** two independent testers, of Byzantine behavior and of the peer protocol (models), on real processes.

| symptom | cause | fix | tests |
| --- | --- | --- | --- |
| One validator made a new archive restore a snapshot and abandon it over 20 times. | An unsolicited response to `queryRange`, or a push, with a certificate and no commits counted as a failed request. | Neither kind counts as a failure. A response with a field that its query does not select disconnects the sender. | `TestUnsolicitedResponsesAreNoFailedRequests` |
| A subscription's source made an observer read 140 MiB/s. | Each padded push earned new credit, and each grant of credit let 4 MiB bypass the read limit. | A grant allows twice its own size, a poll 512 KiB, and a request for the range nothing. | `TestPaddedPushEndsTheSubscription`, `TestCreditAllowsOnlyAMultipleOfItself` |

Rejecting the unused field was not enough. A source could also pad with old blocks, or with false records for heights that the client already held and so did not check.
A push that does not advance now ends the subscription, and its held part is verified.

**Cost.** A push that a poll or the core has overtaken is hashed, and its certificate is verified if its blocks exceed 16 KiB.
