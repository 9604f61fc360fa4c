# A wiped validator reported lower thresholds

**Found by** an independent tester (a model), on real processes.

**Symptom.** A validator reported a block and a transfer at 66%, lost its data, and then reported 41% until it signed again, 10 s later. With another validator absent, it never regained 66%.

**Cause.** Catch-up proves old blocks with a recent certificate, which lacks the wiped validator's weight. Only observers and validators on narrow links requested heavier ones.

**Fix.** A validator that has lost data stays in `catching_up` for up to 1 s more, and requests the peers' highest certificate of each threshold with the existing messages.
Until then it reports no height above those on its disk. No rule of validity, finality or signing changed.

**Test.** `TestValidatorReportsNoLowerThresholdAfterALossOfData`; all 12 runs fail without the fix. On real processes, the first response now has 66%.

**Cost.** That validator is ready up to 1 s later, and withholds the blocks that it fetches for up to 30 s after its start.

## What remains

No complete fix exists. Take two executions in which a node is wiped and a validator then stays absent. In one, only that node had received the validator's last unit, and reported 66%.
In the other, the unit was never signed. After the wipe the node has the same inputs in both:

| response | breaks |
| --- | --- |
| the lower threshold | the first execution |
| 66% | the second, where that is false |
| an error | both: a final block stays unreadable while one validator is absent, also at every new node |

The fix also leaves out cases in which peers do have the certificate. Delaying an observer would withhold the blocks of every new one, since it cannot be told from a wiped one; it regains the thresholds after it has caught up.
A validator serves what it can prove after 30 s or a restart, so that a stalled network stays readable. A certificate for a block in a gap is not taken.
`TestKnownIssueThresholdFallsAfterALossOfData` shows the observer, and the validator without a response.
