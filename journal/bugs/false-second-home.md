# The only process with a key disconnected as a second home

**Found by** an independent tester of the core (a model), in the fix for [replaced connections](restart-of-a-superseded-home.md#replaced-connections). Its author had noted the hostile variant.

**Symptom.** Two of seven validators are restored from backups and start with two that lag. Once the current ones start, both report another process and disconnect for 2 min.

**Cause.** An own header counted as new if it was a window beyond the responses of any third. That third can share only a restored or hostile validator with the quorum that held the old process's last units.

**Fix.** A header is compared with every first response, including the one that has it and those of unproven eras. Only a quorum's responses prove a second process.
With a third, the process waits 1 s for more, and disconnects for 5 s. That doubles only with a higher header, and each later disconnection needs a third's responses again. No signing rule has changed.

**Tests.** `TestLateResponseWithAnEarlierProcessesHeaderCausesNoDisconnection`, `TestDisconnectionWithoutAStartupQuorumIsShortAndNeedsAHigherHeader`.
`TestSecondHomeWithoutAStartupQuorumDisconnects` now waits for that second. On real processes, all validators vote after 23 s instead of over 2 min.

**Cost.** If the quorum needs the signer, a real second home takes its connections for 1 s longer each time, and five more times in its first minutes.

**What remains.** While no quorum responds, a hostile peer can replay the old process's units beside lagging ones. The process then receives what a second home of that earlier time would, so it cannot tell them apart
(`TestKnownIssueReplayedUnitsDisconnectAValidatorWithoutAStartupQuorum`). It could not have started meanwhile, but returns late.
