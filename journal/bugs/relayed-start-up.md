# A start needed direct links

**Found by** independent testers of closed ports (models).

**Symptom.** A validator without an inbound port voted until it restarted, and then stayed in `no_quorum`. A home that the quorum needed, and that was moved after a crash, stalled the chain if it lacked one link.

**Cause.** Units travel over any path, but start-up queries, registrations and inventories took only direct connections.

**Fix.** After 1 s without the responses that it needs, a validator repeats those requests through random peers. Both ends sign, and a response repeats the requester's nonce and time, so a relay can only drop or delay.
A peer that is connected to the requester's key states no stall in a relayed inventory: that connection may lead to the original, which the copy has then not replaced.
An earlier attempt was reverted, because a copy that registers through a relay does not replace the original's connections, and a tester (a model) got the key banned that way.
Now a paused original needs [confirmations](superseded-process-sends-units.md#peers-that-missed-the-takeover) on those connections too, and a peer that has registered the copy closes them.
The same quorums respond as before, so the safety argument is unaffected.

**Tests.** `TestRestartedValidatorReachesAQuorumThroughRelays`, `TestCopiedHomeGetsAnInventoryThroughARelay`, `TestChainResumesAfterAllValidatorsBehindOneRelayPauseOrRestart`, and `internal/replica/relayed_requests_test.go`.
Four simulator tests withhold start-up responses. They now withhold relayed messages too, because a relay would undo their fault.

**Cost.** A new optional message kind, which earlier builds ignore, so the relay and the target must be upgraded. A hostile validator can make each peer forward `max(8, 2400 / n)` messages a second, each with a signature check.

**A regression.** An independent tester of the core (a model) got a key banned with it: a cut-off original's last unit waited in its kernel's send buffer, and arrived after the copy had signed.
The peer had counted a stalled connection as none, and had taken its recovery for a new one. It now resets any such connection before it states a stall, and when it registers a later start through a relay.
A moved home also registers with the peers that its quorum does not need, and renews relayed inventories each second.
On real processes, 0 of 42 runs in six variants then ended in a ban, against about half before
(`TestRelayedInventoryStatesNoStallWhileAConnectionCanDeliverAUnit`, `TestRelayedRegistrationClosesAnEarlierConnection`, `TestMovedHomeRelaysItsRegistrationBeyondItsQuorum`).

**A reconnection before the registration.** That fix's author read that an original which reconnects between a peer's last inventory and the copy's registration is still confirmed, and delivers its unit.
The copy now registers and then requires a second inventory of every peer, which must name its start. Such a peer confirms the original no more. Until then the log stays marked as a copy, also across a restart.
The copy only signs later, so the safety argument is unaffected. No message has changed. The cost is a round trip, or up to 2 s through a relay.
A first version failed `TestChainResumesAfterAllHomesMove`: each copy's first unit ended the stall that the others needed. A copy now waits 1 s if another peer lacks its signing state.
`TestCopySignsOnlyAfterInventoriesThatFollowItsRegistration` and `TestCopyIsUnverifiedAfterARestartDuringItsRegistration` show it. The race was not reproduced on real processes.

**Limits.** A message takes one relay, and `rebuild-signing-state` takes none.
