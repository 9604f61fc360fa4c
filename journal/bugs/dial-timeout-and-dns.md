# The dial timeout covered the name lookup

**Found by** an independent tester of field conditions (a model), on real processes.

**Symptom.** With a silent first name server, or a name whose first address drops packets, no peer could be dialed. A restart of all validators stalled the chain.

**Cause.** One timeout of 2 s covered the lookup and all addresses. The resolver waits 5 s for a server and starts each lookup at the first, and `net.Dialer` gives each address at least 2 s.

**Fix.** The mesh resolves the name itself, within 30 s. It then starts a connect every 250 ms to up to 8 addresses, each with the whole timeout, and takes the first that succeeds.
The dial of the node's own address, which detects a duplicate key, takes the same path. `IsLocalAddress` now also knows `LOCALHOST`, `localhost.` and the names under `localhost`.

**Tests.** `TestSlowLookupAndDeadFirstAddressDoNotPreventADial`, `TestEverySpellingOfLocalhostIsLocal`.

**Cost.** A validator whose name does not resolve occupies one of an observer's four dials for up to 30 s instead of 2.
