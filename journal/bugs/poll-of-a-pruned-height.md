# A follower polled a pruned height for good, and the chain stalled

**Found by** the simulator, in seed 4000159 of the suite `standbys`. Two standbys were granted their leases in the last block of an era, but never fetched that block, so the next era had no quorum.

**Cause.** A follower has one open poll, which it repeats until it gets a useful response. After a partition, pushes took the standbys past that poll's height, and all peers pruned it. When the source of the pushes then failed, no poll could find another.

**Fix.** A refused poll for a height that the node has passed is replaced by a new one.

**Test.** `TestFollowerReplacesAPollWhoseHeightItHasPassed`. The seed passes on its own code with this fix.
