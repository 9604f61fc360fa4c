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
Such a peer now gets no units for 3 s, in which the others can report the later start (`TestUnitsAreDelayedForPeersThatCannotConfirmAStart`).

That still failed 4 of 12 runs on real processes. A confirmed copy can take over in less than the 2 s after which the original detects a stall.
So every new connection of a registered process now needs the confirmation, which costs one round trip (`TestNewConnectionNeedsAConfirmationWithoutAStall`).

## Peers that missed the takeover

A tester (a model) closed two ports: an honest peer that had never heard of the later start confirmed the original and got its unit. So did an old peer, after 3 s.

**Fix.** After a pause, and for a connection that follows a period without messages, a third of the weight must confirm too. Every quorum has a member in it.

- A pause is 2 s, because a moved home's start-up waits at least that long for a peer that does not respond. The check follows each sync, so it also sees a pause between signing and sending.
- A confirmation counts from its request, since a response can wait in a socket during the pause. Peers of the previous build echo the request's token, so no message has changed.
- Without [relays](relayed-start-up.md), a validator with links to under a third would be silent for good. A draft used a timeout there, which kept the tester's case.
- A peer with a later id, from a second home that got no quorum, never confirmed and never got units. A quorum's confirmation now overrides it. That was found by reading.

The validator only sends less, so the safety argument is unaffected.

**Tests.** `internal/replica/fencing_test.go`, `TestSupersededProcessWithholdsItsUnitsFromAnUninformedPeer`.
On real processes, 4 of 8 runs ended in a ban before, and 0 of 8 after. With that peer on the second version, 0 of 6 did.

**Cost.** An idle validator wakes twice a second. A pause or a job of 2 s costs a request to 45% of the peers and a round trip. A moved home starts 1.5 s later if a peer is down.
After a pause or a reconnection, validators that together reach under a third exchange no units until they reach more.

**Failed attempt.** A first version required the third on every connection. It was dropped because its messages shifted the simulator's schedules into two failures that also occurred without it:
[homes restored together](homes-restored-together.md), and a validator that finishes its catch-up in a minority. Both were fixed first.

**A regression.** The fix first counted 0.5 s as a pause and asked every peer. Its author found that 300 simulated validators, five to a core, then never resumed after a partition:
the confirmations delayed each process for over 0.5 s, which counted as the next pause. Doubling the threshold with each pause ended the loop, but the heal still took 2.8 s longer.
With 2 s, the longest gap is 3.9 s, as before the fix (`TestLongChainResumesAfterAPartitionOnSharedCores`).

The doubling left a short second pause undetected. The threshold now ends at 3 s, and a moved home waits that long for a peer that has not responded directly, so every pause that allows a takeover is detected
(`TestEveryPauseInWhichACopyCanTakeOverIsDetected`). A relayed response had ended that wait early, although its sender can still be connected to the original (`TestMovedHomeWaitsForASilentPeerAsLongAsAPause`).
The cost is that a moved home starts after 3 s if any peer is unreachable. Limits of 4 s and 8 s were too slow for the takeover in `TestSupersededProcessWithholdsItsUnitsFromAnUninformedPeer`.

**What remains.** Peers of the second version record no start. With a third of the weight they are part of every quorum, and respond the same whether or not a copy has taken over.
So the process must either stall every upgrade or send (`TestKnownIssueSupersededProcessSendsUnitsToAnOldQuorum`).
The third and the quorum that registered the copy can also share only a hostile validator, which confirms falsely (`TestKnownIssueHostileValidatorConfirmsASupersededProcess`).
Requiring a quorum of confirmations would exclude that within the fault bound, but a minority could then exchange no units after a pause. That was not tried.
