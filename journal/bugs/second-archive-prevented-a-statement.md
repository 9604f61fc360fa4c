# A second honest archive made statements fail

**Found by** an independent test of the clients.

**Symptom.** With a second archive that had restored a snapshot, 2 to 7 of 30 statements of one entry failed at the limit of 400,000 entries.

**Cause.** The first valid response selected the enclosing states, however distant. That archive's earlier state was the genesis.

**Fix.** If the states are over the limit apart, the client asks all nodes, and takes the nearest earlier and the nearest later state of any of them. Each state has its own proof, so they may come from different archives.
Always waiting for several archives would instead delay every page of a history while one node hangs.

**Cost.** Only beyond the limit: one more query per end, of up to 10 s if a node hangs. Below it, distant states still cost a longer download.

**Tests.** `TestFasterArchivesWithDistantStatesPreventNoStatement`, `TestFasterArchiveWithADistantLaterStatePreventsNoStatement`.
