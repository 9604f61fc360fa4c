# Repeated submissions of a change got a validator disconnected

**Found by** a review. With 64 validators, 700 calls of `SubmitChange` a second made all peers disconnect the entry node as a flooder.

**Cause.** Each accepted call sent the change to every validator.

**Fix.** A repeated submission at a validator sends nothing. Every message with a change draws on a budget for its recipient, which is below that peer's flood guard and work budget for the sender.
The change of the governance keys goes first.

**Other messages that clients cause**, from reading the code:

| message | limit at the sender | against the share of 1,200 / n packets a second, at least 4 |
| --- | --- | --- |
| Read index queries and statements | One of each per 5n ms | A third |
| Forwards and top-ups | Per round, to its leaders | Each turn adds four packets to the share. |
| Forwards of a validator that catches up | 10 a second, each to a random peer | Far below |
| Relayed entries of a validator that reaches no quorum, and their receipts | 10 a second, to one peer | Above it from 120 validators on. The reserve covers 25 such senders at one receiver. Not changed. |

**Test.** `TestSubmissionsKeepANodeWithinItsLimitsAtItsPeers`.

**Cost.** Among 300 validators, a node sends a peer about six small changes at once, and then one in 2.5 s. After an adoption with 300 signatures it sends that peer no change for four minutes. It still proposes them all in its own turn.
