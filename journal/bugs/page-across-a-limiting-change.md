# A page across a limiting change hid its earlier blocks

**Found by** an independent test of the clients. A stream at 60% that began before a change of 52% yielded nothing and never ended, in Go and in TypeScript.

**Cause.** A page is proved by its last block, which was after the change. The check for the limit looked at the first block, which had a sufficient certificate.

**Fix.** Both clients cut such a page at the change, and then halve it, since the last blocks before the change can lack a certificate too. A page that a trusted node selects ends before its first unprovable deposit.

**Tests.** `TestStreamYieldsTheBlocksBeforeALimitingChange`, `TestDepositsBeforeALimitingChangeAreYielded` and `deposit-lag.test.ts`.
