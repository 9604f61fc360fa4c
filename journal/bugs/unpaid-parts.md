# One disseminator filled honest leaders' blocks without fees

**Found by** an independent test of faulty peers, on real processes.

**Symptom.** One of seven validators sent parts that repeated one expired transfer. Blocks averaged 106 to 153 KB instead of 1.2, which also raised the payload limit.

**Cause.** `buildWithParts` cited every available part with valid signatures. Only the entries that a leader takes from its pool were checked for expiry, repetition and funds.

**Fix.** A leader cites another's part only if `IsPartUsable` finds that a quarter of 32 randomly chosen entries would pay a fee: they are executable,
not ordered before, and their sender has the fee after all earlier entries. The same case now has blocks of 1.2 KB.

| option | verdict |
| --- | --- |
| Cite no part while the leader does not stream | It leaves the attack open under load, and validators need not agree on streaming. |
| Require every entry to be usable | An honest part repeats the transfers that clients have sent to several validators. |
| Check every entry | It would repeat most of a build on the leader's critical path. |

**Tests.** `TestPartIsUsableOnlyIfEnoughEntriesPayFees`, `TestLeaderCitesNoPartThatRepeatsOneEntry`.

**Cost.** 0.1 ms per part at its leader, after 7,200 unexecuted entries (`BenchmarkIsPartUsable`). A funded disseminator can still add about four entries for each fee.
The new entries of an honest part with over three quarters of repetitions wait for their next forward. A refused part has still been broadcast and verified.
