# Closed inbound ports can interrupt finality

**Found by** an independent tester of network topologies (a model).

**A copied home** stalled the chain without a link to every validator. [Relayed requests](relayed-start-up.md) fixed that.

**Few ports.** Ten idle validators finalize 198 blocks in 50 s with all ports open, 60 with four, 16 with two and 9 with one. With two or fewer they often report `no_quorum`.
The previous release does so too. `TestKnownIssueFewInboundPortsInterruptFinality` shows it.
Units and proposals of unconnected validators are fetched only after timeouts. The delay estimator counts those timeouts as delay, so the timeout grows to its maximum of 4 s.
Discarding each sample that spans a timeout gave 54 blocks in 68 s instead of 13, but `no_quorum` remained. It was not kept, since those samples are also how the timeout follows a real rise in delay.
