# A broken datagram path lost messages for 27 s

**Found by** a review of [the acknowledgment rule](../decisions/slow-machine-cost.md#packets). A node whose outgoing datagrams were dropped, while it still received some, lost its units and shards for 27 s.

**Cause.** Only the age of the oldest unacknowledged message ended a path, however many messages followed and whatever the peer's datagrams showed.

**Fix.** A path ends at once if a datagram of the peer does not acknowledge a message that is 2 s old. If the peer is silent, the fifth unacknowledged message requests an acknowledgment, and the path ends 2 s later.
The format is unchanged, so this also works with peers of 0.5.0.

**Tests.** `TestDatagramPathNeedsRecentAcknowledgments` and `TestSilentDatagramPathLosesFewMessages`.

**Cost.** With a message every 5 s, a pair needs 1.04 packets for each instead of 1.02.

**Limit.** A silent path still loses five messages and those of the next 2 s, which takes longer the rarer they are. An acknowledgment of every message would double the packets.
