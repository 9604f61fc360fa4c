# From a start to the first vote

## Problem

At 300 validators a crashed validator voted again after 10 to 19 s, and after a power loss of all the chain was final again after 12 to 14 s. Logs from the testbed, in seconds:

| step | one validator | all validators |
| --- | --- | --- |
| Opening the stores: 0.5 s of CPU, mostly the replay of up to 1,024 blocks | 2 | 3.4 |
| Connecting to a quorum, at 100 handshakes a second | 2 | 3.5 to 4.7, with the cores busy |
| Waiting for the remaining peers | up to 2 | 2 |
| Catch-up, and the grant at the era's end | 1 to 5 | |
| From the resumption to the state `voting` | | 1.2 to 2.5 |

## Changes

| change | reason | gain |
| --- | --- | --- |
| A first dial that ends within 100 ms does not count toward the rate. | The rate suits nodes that start together, whose dials are slow. One node needs only 0.4 s of CPU. | 299 dials start within 0.5 s instead of 3, in virtual time. |
| A quorum of holders ends the start-up query. | The remaining peers matter only for a resumption, which still waits for them. | Up to 2 s |
| A resumed validator sends its request to the next leaders only. | In the simulator, 90,000 requests took every core for 1 of the 3 s after a power loss. | That second, by the count of messages |
| An era does not end early while blocks are full of requests. | With 64 requests in a block, the first would have ended the era. The other 236 would then have to find a stall again. | Found by reading |
| A stale node without new blocks renews its state after 20 ms per validator, up to 8 s, instead of at most 2 s. | In the simulator every node queried every other for 2 s, just when the rounds resumed. | Not measured alone |

With the first four, `fork-bomb` on fast machines had a validator voting again after at most 6.0 s instead of 8.7 s, in one run each.
One run on slow machines, with five restarts of each validator, still had 16.7 s.

## Not built

| option | why not |
| --- | --- |
| Connect while the stores open | On a shared core both steps wait for the processor. Peers would also queue broadcasts for a node that rebuilds its ledger. |
| Request the lease before the catch-up | A restored disk image would take the lease from its running original, and a validator that never catches up would end eras. |
| A cheaper handshake | It already uses X25519 alone and no tickets. Its packets cost more than its cryptography. |
