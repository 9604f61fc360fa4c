# Forwards flooded a slow uplink

**Found by** an independent tester of peer connections (a model), on real processes.

**Symptom.** After one burst of 8,000 transfers (1.15 MB), an observer with 1 Mbit/s sent 5.8 MB and was unavailable for 27 s.

**Cause.** A batch without a receipt stopped counting after 1 s, even in the send queue. The queue grew without bound, ahead of the requests for blocks. A relaying validator uses the same code.

**Fix.** A batch that is still unsent counts for up to 10 s. Once one was unsent for 0.5 s, the connection holds at most 4 KiB plus what it has recently transmitted, for a minute.
A first attempt applied that limit always. With 16 KiB the observer still reported `catching_up`, and 4 KiB would have throttled fast links with long round trips.

**Test.** `TestForwardsKeepTheBacklogOfASlowUplinkShort`, for both kinds of node.

**Cost.** Smaller batches for a minute after a delay of 0.5 s. At 0.5 to 1 Mbit/s the burst still costs 1.6 to 2 MB, and the observer lags by up to 40 blocks meanwhile. Only Linux reports the send buffer of a socket.
