# Second reading of the tests that bug fixes replaced

**Found by** a reviewer (a model) that had written none of the changes. It compared each changed test, fixture, simulator check and checker rule with that of 2a448cc.
Where the comparison was unclear, it removed the tested guard with `go test -overlay`. Four had become less strict.

| test | what it had lost | repair |
| --- | --- | --- |
| `TestObserverThatLostDataNeverReportsALowerHeightWhileItsPeersRestart` | Restarted validators now keep their certificates, so none proved a lower height. The test passed without the read barrier in the catch-up server's responses. | In `TestObserverThatLostDataWaitsWhileRestartedPeersProveALowerHeight`, the only holder of the last certificate stays down. Without the barrier the observer reports height 11 after 12. |
| `TestLayeredBombCostDoesNotDependOnItsSize` | A sum over all nodes replaced the worst node's bytes. | The worst node is limited again, to four times the mean at the smaller bomb. |
| `TestHomesOfEarlierReleasesResume` | It set `peers.listen_address`, which hid a regression of the default address. | The setting is removed. |
| The simulator's `retraction` check | It exempted every process without a log. | It exempts only one that gave clients no final height. |

**The layered bomb.** The old comparison of the worst node within 10% cannot be restored. At 2a448cc that node fetched 5 or 6 pages of 210 KB, equally many at both sizes, for seeds 1 to 8.
Since the fix for [single-unit responses](single-unit-responses.md) the count varies, now from 5 to 10, and either size can have the higher one.
The builder serves about 135,000 forks in a run instead of 92,000. That is the same for a bomb of eight times the size, within 7%.

**A deleted expected failure.** The case of a full disk with one segment of version 1 still fails where holes cannot be punched, so its test is back.
