# One lying node gave the TypeScript client an outdated balance

**Found by** an independent test of the clients, with two of four validators paused.

**Symptom.** `getAccount` returned 1,000,000 after a transfer of 900,000 was final, although two honest nodes were listed.

**Cause.** One query covered the read index and the proof, and ended 2 s after the first success. A node that replays a response succeeds at once, so a delay of either step at the honest nodes left only its state. The client also took the state's own height, and not the reported one. At a threshold above 33%, an old state won while the latest had no proof yet.

**Fix.** `src/latest.ts` has the steps of the Go client. It collects reports, adds those without the read index if fewer than three have passed it, and then proves the highest. It fails unless a node has passed the read index at or below that height. A higher threshold must then be reached by that block.

**Cost.** Beside a node that reports a false height, a read takes up to 10 s instead of 2 s. Beside a silent one of three, it takes 4 s.

**Tests.** The first four of `typescript/test/lying-nodes.test.ts`, which all failed before.
