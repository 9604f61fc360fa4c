# A rebuild refused without a direct link to every validator

**Found by** an independent tester of the core (a model), on real processes, in 3 of 3 runs.

**Symptom.** Two validators have no inbound port. `rebuild-signing-state` on one reports the other as silent. With open ports it succeeds.

**Cause.** Relayed requests are signed, and the rebuild runs without a signer, so that it cannot sign a unit.

**Fix.** The rebuild gets a `RelaySigner`, which the core never sees. It relays its start-up query and its inventory requests, and responds to relayed requests.

**Test.** `TestRebuildRelaysItsRequestsToAnUnconnectedValidator`.

**Cost.** Up to 64 relayed inventory requests a second during a rebuild. Units take no relay, so the command still refuses while only an unconnected validator holds one.
