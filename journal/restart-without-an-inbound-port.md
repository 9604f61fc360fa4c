# A validator without an inbound port did not return after a restart

**Found by** the developers, as a known issue. An independent tester of client histories (a model) reproduced it.

**Symptom.** Four of seven validators have no links among themselves. All vote until one of them restarts. It then stays in `no_quorum`.

**Cause.** The start-up query and the registration need a quorum, and only their connection authenticated them.

**Fix.** After 5 s the validator sends both through connected validators, in an optional message kind. The origin signs the chain id, both indexes, the requester's nonce and the message.
A relayed response therefore states what a direct one does, and the quorums are unchanged. A registration gets its response only after its sync.
A validator ignores relayed requests of a key to which it is connected: that connection may be an earlier process's, and only a new connection makes that process withhold its units.

**Tests.** `TestRestartedValidatorVotesWithoutDirectLinksToAQuorum`, and `startup_relay_test.go` in `replica` for forgery, replay, durability and the budget.
The first replaces an expected failure that dropped messages on connections that stayed open for good. A closed port leaves no connection, so the new test cuts the links.

**Cost.** A relay forwards 2 messages per second to each target. Hostile validators can use up that budget, which delays the return,
and can make a validator verify and sign 2 messages per second for each honest peer and 4 for each hostile one. That was not measured.
Both ends must share a connected validator, and all three must run this release.
