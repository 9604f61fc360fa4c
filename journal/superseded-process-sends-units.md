# A paused validator sent a conflicting unit after its copy took over

**Found by** an independent tester of disk faults (a model), in the fix for [two homes with one key](two-homes-with-one-key.md).

**Symptom.** A validator that the quorum needs is paused, and a copy of its home is started elsewhere. The copy signs. When the original continues, the key is banned.

**Cause.** The copy cannot tell a paused original from a crashed one. The original signed and sent its next unit before a third of its peers had told it of the later start.

**Fix.** On a new connection after a stall, a process sends no unit or evidence until that peer confirms its start id. Once it knows of another process, it sends none at all.
The other option was never to accept a copy without the operator, which stalls every network whose homes are moved after a crash.

The first version passed in the simulator and failed 1 of 2 runs on real processes: the mesh sends on a new connection before the replica handles its event.
The check now compares the connection's key, and 20 of 20 runs pass. No automated test covers that race.

**Test.** `TestSupersededProcessWithholdsItsUnits`.

**Cost.** One round trip on each connection that is made in a stall.

**What remains.** The original's unit exists in its log. By the code, a hostile peer that confirms falsely gets it. That was not reproduced.
A [restart of the original](restart-of-a-superseded-home.md) was fixed later.

## Short pauses and peers of the previous release

An independent tester of the core (a model) got the ban during a rolling upgrade: a peer without registration cannot confirm, and got the unit at once.
Such a peer now gets no units for 3 s, in which the others can report the later start (`TestUnitsAreDelayedForAPeerThatCannotConfirmAStart`).

That still failed 4 of 12 runs on real processes. A confirmed copy can take over in less than the 2 s after which the original detects a stall.
So every new connection of a registered process now needs the confirmation, which costs one round trip (`TestNewConnectionNeedsAConfirmationWithoutAStall`).
An original that reaches only old peers for 3 s still sends its unit (`TestKnownIssueSupersededProcessSendsUnitsToAnOldPeer`).
An honest peer that never heard of the later start confirms the original and gets its unit. A tester reproduced that with two closed ports (`TestKnownIssueSupersededProcessSendsUnitsToAnUninformedPeer`).

## Failed attempt: confirmation by a third of the weight

After a new connection or a pause of 1 s, the process withheld its units until a third of the weight had confirmed its start again.
On real processes, 0 of 4 runs ended in a ban, and an [old peer's reconnection](old-peer-reconnection.md) paused finality for 1.4 s (1 run).
The change was not kept, because it failed simulator tests. Its extra messages alter the schedules, and two of the failures also occur without it:

| test | mechanism | failing seeds without and with the change |
| --- | --- | --- |
| `TestSeedReproducesRun`, scenario 3 | A validator and the only receiver of its last unit are restored together. In the stall, every peer truthfully states that it holds no further unit, so the [copy](restored-home-signs-twice.md) signs that sequence again. | 2 and 3 of 80 |
| `TestValidatorThatFinishesCatchUpInAMinorityDoesNotReportVoting` | The joining validator's third leader timeout moves from 19.996 s to 20.000 s, where the check for disk writes begins. That this timeout causes the write is inferred. | 48 and 52 of 100 |
| `TestValidatorOnANarrowLinkServesWithoutInterruptionAndHoldsAllEvidence` | Unknown. One seed failed on an earlier commit. | 0 and 0 of 36 |
