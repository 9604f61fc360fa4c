# A few observers took the read limit and all slots

**Found by** an independent tester of the peer protocol (a model), on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Three observers that sent 4 MiB messages put an archive into `catching_up`. | The limiter of all observers served whole frames in the order of arrival, so each small request waited 2 s per hostile observer. | Each slot has a guaranteed equal share of the bytes and messages. The excess is taken in parts of 16 KiB. | `TestLargeMessagesOfObserversDoNotDelayAnotherObserver` |
| One host held all 16 slots with idle connections, and a restarted archive never connected again. | A slot went to the first key, and keys cost nothing. | When all slots are taken or penalized, a newcomer takes one from a source network that holds at least two more than its own: by /16, /24 and address, or /32, /48 and /64. | `TestObserverTakesASlotFromAHostThatHoldsAll`, `TestSlotsAreDividedAmongSourceNetworks` |

**Cost.** Honest observers that share a network can lose a slot of a full validator, and then use another validator.

## One party in many networks held all slots

**Symptom.** With holders in as many /16 networks as there are slots, no network has an excess, and an archive never connected. That repeated on real processes with two slots.

**Fix.** A validator cannot tell that party from as many honest observers, so it shares time. Refused hosts queue, and half of the slots are leased to them for 30 s, round-robin by network.
The lease belongs to the slot, so a holder that reconnects gains nothing. A leased handshake is exempt from the common handshake rate, and a refusal no longer uses that rate.

**Tests.** `TestObserverGetsASlotWhileOtherNetworksHoldAll`, `TestManyHostsCannotExcludeAnObserver`, `TestOneNetworkGetsOneLease`.

**Cost.** At a full validator, observers in the leased half are served with pauses, which grow with the number of competing networks. Beyond 256 waiting networks, hosts race for the queue.

**Wrong guess.** A plain queue of hosts let one network with many addresses take all leases. A network now has at most one.

**Rejected.** Evicting idle observers: a hostile one can send anything, and an honest one rarely polls a light validator.
