# Incomplete frames blocked the connections of honest validators

**Found by** an independent tester of the peer protocol (a model), on real processes.

**Symptom.** Forty validators each sent 420 KiB every 2.7 s and held back the last byte. Honest validators stopped reading from each other for up to 5 s at a time.

**Cause.** The live lane's 16 MiB of receive memory evicted only a message that was over 3 s old or over twice as large as the new one. Each new message started with a clean record.

**Fix.** The pool sums, per peer and with a half-life of 30 s, the time beyond 200 ms that its messages were incomplete. When it is full, a new message evicts one whose peer has over twice
the new peer's sum plus 200 ms. A validator's message also evicts any observer's. That eviction only discards the message and keeps the connection, because an honest peer on a slow link can be overdue too.

**Test.** `TestWithheldLastBytesDoNotBlockAnHonestValidator`: a full proposal waited 5 to 11 s each time. It now waits at most 0.5 s when the attack begins, and then not at all.

**Cost.** Messages above 16 KiB are copied once more, so that a reader that waits for bytes holds no reference to an evicted buffer.

**Rejected.** Reserving only the bytes that have arrived: the attackers send all but one. A fixed share per peer: 300 full proposals are 200 MB.

## A small message closed an honest connection

An independent tester of client records (a model) filled the pool with stalled messages and then announced smaller ones. Those evicted the largest message, an honest one, with its connection: 17 and 34 times in 35 s.
The rule of size came before the overdue time. It now comes last, and does not apply if the new message's peer has been far more overdue. The same run closes no connection.
`TestSmallMessageDoesNotEvictAPromptLargeOneBesideStalledOnes` fails without the fix.

Peers without any overdue time could still close a connection that way, until their stalled messages were 0.4 s old. The larger message is now only discarded, and its connection is closed if it is still incomplete at 3 s
(`TestEvictedLargeMessageClosesItsConnectionOnlyIfItBecomesStale`). Never closing it fails `TestStalledLargeMessagesAreEvicted`. The discarded message must be fetched again, as before.

That test also failed once under the race detector: a large message that was over 0.4 s old was selected for its overdue time, which never closed its connection.
A victim of over twice the size now loses its connection at 3 s under either rule, and the test of the closing also covers an age of 1 s. The cost is that an honest peer that needs over 3 s for such a message reconnects.
