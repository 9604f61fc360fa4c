# Two causes of failures in the mesh tests

**Found by** a reviewer (a model) that ran the suite repeatedly, and once without root.

**An unseeded order.** `TestRetriesHaveOneRateForAllPeersAndFanOutAfterAHeal` once had 218 of 225 connections 4 s after the heal. It runs in virtual time, but the order of dials was random.
A quarter of its peers stay unreachable, and each of those that comes first delays the fan-out by 0.2 s. About 740 random orders each, at 2a448cc and now, took 2.8 to 3.6 s, so the mesh has not changed.
The test now sets the seeds 0 to 3, the first that were tried, and has the same limits.

**Root.** Two tests drop packets with `SO_ATTACH_FILTER`, which Linux 7.3 refused to an ordinary user. They are skipped after that error, but never for root.
