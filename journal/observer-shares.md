# A few observers took the read limit and all slots

**Found by** an independent tester of the peer protocol (a model), on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Three observers that sent 4 MiB messages put an archive into `catching_up`. | The limiter of all observers served whole frames in the order of arrival, so each small request waited 2 s per hostile observer. | Each slot has a guaranteed equal share of the bytes and messages. The excess is taken in parts of 16 KiB. | `TestLargeMessagesOfObserversDoNotDelayAnotherObserver` |
| One host held all 16 slots with idle connections, and a restarted archive never connected again. | A slot went to the first key, and keys cost nothing. | When all slots are taken or penalized, a newcomer takes one from a source network that holds at least two more than its own: by /16, /24 and address, or /32, /48 and /64. | `TestObserverTakesASlotFromAHostThatHoldsAll`, `TestSlotsAreDividedAmongSourceNetworks` |

**Cost.** Honest observers that share a network can lose a slot of a full validator, and then use another validator.

**Open.** One party with addresses in as many /16 networks as there are slots still holds them all (`TestKnownIssueManySourceNetworksHoldAllObserverSlots`).
A validator cannot tell it from that many honest observers without a list of keys. Evicting by age would only let that party displace the observers that are already connected.

**Rejected.** Evicting idle observers: a hostile one can send anything, and an honest one rarely polls a light validator.
