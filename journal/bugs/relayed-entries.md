# Accepted transfers that reached no leader

**Found by** an independent tester of histories (a model), with real processes.

**Symptom.** A validator whose only connection led to a suspended validator followed the chain and accepted 32 transfers. None was in a block for as long as that lasted.

**Cause.** A validator forwards entries only to leaders, connected or not, and nobody passed such a batch on.

**Fix.** Every quorum has an honest validator that is not suspended. A validator that is connected to less, while its chain grows, now also forwards as an observer does.
The receiver admits the transfers like a client's, off the loop and at most 64 KiB/s from each validator, and so passes them on itself, over any number of hops.

**Test.** `TestEntriesOfAValidatorThatReachesNoLeaderBecomeFinal`.

**Cost.** One optional message kind, which the previous release ignores. One connection relays about 440 transfers a second.

**Rejected.** Relaying every entry above some age: a transfer behind a nonce gap would move from pool to pool and never expire.
