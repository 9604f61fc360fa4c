# A starting observer waited for validators that had restarted in a minority

**Found by** an independent tester of client records (a model), on real processes.

**Symptom.** Four of 13 validators were cut off and restarted. 11 of 23 starts of an archive took 9 to 22 s, while the network finalized.

**Cause.** Such a validator claims an unknown height. Two of them among an observer's four peers kept it from becoming current until the rotation, every 10 s, had replaced one.

**Fix.** While the chain grows, an observer that is not current replaces a peer that has made that claim for about 1 s. The longest of 76 starts then took 5.4 s.

**Test.** `TestFollowerOfAGrowingChainReplacesPeersThatAwaitTheirStartupQuorum`.

**Cost.** One handshake for each such peer.
