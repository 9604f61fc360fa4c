# A deposit stream accepted a position of the exported chain

- **Found by** an independent test of field use, on real processes, with both clients.
- **Symptom.** A service resumed at height 108 of the old chain on its successor, and skipped three deposits without an error.
- **Cause.** A position named no chain, and heights start again.
- **Fix.** A page's next position has the chain id, and a stream refuses another one. On a chain with a predecessor it also refuses a position without one, which an earlier release or two database columns give.
  Starting at block 1 by itself would hide that the old chain has unread deposits. Pages of a history have the id too.
- **Tests.** `TestPositionOfAnotherChainIsRefused`, and "a position or a time of an exported chain is refused on its successor" in TypeScript.
- **Cost.** A service that already runs on a successor adds the chain id to its stored position once. A bare height, as in `--from`, still names no chain.
