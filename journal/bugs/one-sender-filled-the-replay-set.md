# One sender filled the replay set and deferred all transfers

**Found by** a review of the manual's limits.

**Symptom.** Four validators with a `replay_capacity` of 20,000 got 3,000 transfers a second from two accounts. Another sender's transfer took 23.5 s.

**Cause.** The set's capacity went to whoever came first. Pools and blocks are shared among senders, but an id stays until it expires.

**Fix.** The last quarter of the set is a reserve of `R` ids. While `f < R` ids are free, a sender may have `R^(f/R)` in the set. Pools refuse its further transfers with `overloaded`,
forwarders omit them, and leaders skip them. A node counts ids per sender only while the set is over half full, so ordinary load costs one comparison per check.

| option | result |
| --- | --- |
| The pool's rule: at most four times the free part | Not built. `n` accounts leave `1/(4n+1)` of the set, so 1,000 accounts would leave 1,000 ids of 4 million. |
| A limit on the rate of all transfers | Not built. The set never fills, but every sender then waits behind the flood's backlog. |
| Only short lifetimes in the reserve | Not built. It needs no state, but defers an ordinary transfer until shortly before its expiry. |
| A limit per sender in execution | Not built. It would bind hostile leaders, but the counts become consensus state, and a snapshot's replay set has no senders. |
| A limit that falls exponentially, in pools and leaders | Chosen. It needs no new rules or format. |

**Result.** In the same run the other sender's slowest transfer took 0.32 s, with 2 and with 256 flooding accounts. In the pool's test, 1, 10 and 200 accounts leave 1,999, 1,468 and 729 of 2,000 reserved ids.

**Cost.** Honest load above three-quarters of the capacity slows its busiest senders: the flood above got 790 to 840 transfers a second instead of 920, and load at 86% of the capacity had a median of 3.5 s instead of 84 ms. That is from 210,000 a second at the default capacity and the longest expiry,
or 52,000 if the genesis omits the capacity. An id counts for up to one window after its expiry. The counts take one map entry per sender, and start empty after a restart.

**Tests.** `TestFloodLeavesTheReplaySetToOtherSenders`, `TestLeaderLimitsASenderThatAForwarderDoesNot` and `TestLimitedSenderIsServedAfterItsIDsExpire` fail without the fix.
`TestFullReplaySetDefersTransfers` filled the set from two senders, and now uses one sender per transfer.

**Regression.** An independent tester (a model) ran one `pay` into the reserve. Its accepted transfers stayed queued while empty blocks shrank the pools' capacity below their number, so nodes refused every sender for 25 s.
After each block near the reserve, a pool now counts the entries that leaders will skip, and adds them to its capacity. The sum never exceeds the greatest earlier capacity, so memory does not grow. Evicting them would have left accepted transfers `unknown`.
The other senders' slowest transfer then took 0.3 s (`TestDeferredEntriesLeaveThePoolToOtherSenders`, `TestDeferredEntriesStayWithinThePeakCapacity`). Those entries still count toward their connection's share.

**Remains.** Hostile leaders and those of earlier releases ignore the limit (`TestKnownIssueHostileLeadersFillTheReplaySet`). By calculation, `R / ln R` funded accounts that send one after another fill the reserve:
76,000 at a capacity of 4 million, and 275,000 at the default. Fewer accounts lower the limit for busy honest senders too, to about 75 ids with 1,000 accounts.
