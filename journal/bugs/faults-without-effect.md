# Two simulated faults took no effect

**Found by** 17,000 runs of the `attacks` suite.

| seed | cause | fix |
| --- | --- | --- |
| 9001157 | `drop_outbound` targeted an attacker that no longer sent anything, and the simulator had no keepalives. | After a minute without a message, the drop closes an attacker's connections. A silent honest sender still fails the check. |
| 11000132 | `invalid_confirmations` exposed the attacker before `both_forms` had acted. | It waits for the first action of its attacker's first behavior. |
| 3040139, and 4031377 of `streaming` | The same, with `endorsed_confirmations` and `drop_transfers`. The wait then covered only `both_forms`. | As above; `TestFirstBehaviorActsBeforeInvalidConfirmationsExposeItsAttacker`. |
| 4021157 of `streaming` | An attacker bans nobody, so it requested chunks from two exposed attackers, and each snapshot expired first. An honest node in its place caught up. | After five restores without a block, it applies its replica's bans; `TestAttackerRestoresASnapshotBesideExposedAttackers`. |

**Test.** `TestFaultTakesEffectOnAHaltedOrExposedAttacker` runs the first two seeds. It does not script their situations, so a protocol change can make it miss them.

**Rejected.** Excusing exposed attackers would weaken the check.

Five seeds of the suite `changes` (1195, 2211, 4501, 4919 and 5957) reset or delayed the connections of an equivocator that every peer had blocked. Such a fault now ends without being counted. Each of its links must be blocked, and no target honest.
`TestFaultOfABlockedEquivocatorEndsUncounted` scripts that.
