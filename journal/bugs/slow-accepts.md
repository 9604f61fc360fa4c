# Slow accepts delayed the detection of a silent host

**Found by** an independent tester of the peer protocol (a model), on real processes.

**Symptom.** Listeners at the addresses of 40 light validators dropped the first SYN. A node then needed 5 to 6 s instead of 1 s to notice that an honest host was silent.

**Cause.** The duration of each TCP connect was a sample of the network delay. Connections with traffic are neither dialed nor probed, so the faulty addresses gave all samples.

**Fix.** Slow connects start probes of connected validators, drawn by weight and within the existing 2 a second. The delay is at most the lower quartile of the probes alone.

**Test.** `TestSlowAcceptsDoNotSetTheNetworkDelay`.

**Rejected.** Counting a connect only after its handshake: validators with their keys can reconnect as often, and an overloaded network, where the delay matters, completes few handshakes.
