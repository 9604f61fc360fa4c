# The national scenario on 287 machines

## Question and prediction

Does a network of 300 validators with a core each carry 65,000 transfers/s, and do streamed payloads help once cores are not shared?
No smaller set can say, since a leader's and a relay's bytes grow with the number of receivers.

With five validators to a core, a transfer costs each 8 µs on fast machines and 15 µs on slow ones. So 65,000/s should take 50 to 100% of a core, before the leader's serial work.
The simulator, with 90 validators, gave a p99 of 1.0 to 1.6 s without streaming and 0.6 to 0.8 s with it. We predict that only fast machines carry the burst, and only with streaming.
