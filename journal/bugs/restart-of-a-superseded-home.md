# A restart of a superseded home published its second signature

**Found by** an independent tester of the core (a model), in the fix for [a superseded process](superseded-process-sends-units.md).

**Symptom.** A copy of a home takes over from a hung validator. The original continues, logs one more unit, and is restarted, as a reboot does. The key is banned within a second.
If the quorum needs the validator, the chain ends.

**Cause.** Only a process that had signed withheld its units, and that flag was in memory. The restarted process abstained, fetched the copy's units, and sent its conflicting unit or the evidence.

**Fix.** The condition is derived from facts that a restart finds again. A validator sends no unit or evidence while it holds evidence against its key, which is in its log.
It also sends none from the time it learns of another start or of a unit that its log lacks, until a received unit extends its own chain or the era ends. It signs nothing in either state.
No rule of validity, finality or signing has changed: to its peers, the node is silent. Its status no longer claims that peers refuse the key.

**Test.** `TestSupersededHomeWithholdsItsUnitsAfterARestart`. Two of its three cases first passed without the fix, because the era had ended before the original returned.

**Cost.** A rolled-back validator serves no units until it has fetched its next own one.

**What remains.** By the code, not reproduced: the restarted original sends its unit if none of the peers that have responded knows the copy's units, and at most a third has rejected its start.

## Replaced connections

A peer keeps one connection per key, so the original also kept replacing those of the copy, which paused finality.
A process with evidence against its own key now disconnects and refuses all validators (`TestDisabledConnectionsAreRefusedWithoutABan`; the node's call was checked only by hand, on real processes).

A process that merely abstained still replaced them, because it may be the only one with the key. It now disconnects once it has a proof of another running process:
a handshake with the own key, or an own unit more than rule V5's window beyond the start-up responses. A hostile peer can forge neither. A superseded process disconnects for good.

The first version had a hole, found by reading: a disconnected process misses eras, so its abstention would have expired. It now repeats its start-up as after a rollback.
A reviewer (a model) then showed that it never disconnected if the quorum needed the signer, because its own start-up could not end.
It now compares each repeated start-up response with the first ones of a third (`TestSecondHomeWithoutAStartupQuorumDisconnects`).

**Tests.** `internal/replica/second_home_test.go`, `cmd/bulrush/second_home_test.go`. `TestSecondProcessWithOneKeyNeverBeginsToSign` expected the second process to follow the chain, which needs those connections. It now expects the disconnection.

**Cost.** The second home serves no clients. At another address, it takes the connections for about 2 s at its start and briefly every 2 min, and for longer in a stall, in which no unit proves the other process.
On real processes it voted 224 s after the first one had stopped.
