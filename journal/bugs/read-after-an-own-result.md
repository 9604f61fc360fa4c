# A read could omit the client's own final payment

**Found by** an independent check of the promises. It was a documented limit of early results.

**Symptom.** A client gets `final` up to a round before nodes report the block. Its look-ups waited for that block only during 2 s after an early result. Its other reads relied on the read index, which omits a result below 33%, and which a lying node can skip.

**Cause.** The client knew the height of its result, and did not compare later responses with it.

**Fix.** Both clients keep the highest height of an own result, or of a proved block with a transfer. A balance, final height or open-ended history below it is repeated for 10 s, and is then stale. In Go, a negative look-up counts only from a node with that block, which replaces the special case for early results.
Empty blocks do not count, because the read index does not wait for them. So honest nodes cause no second call at 33%.

**Limit.** A plain `GetAccount` of another program, without `wait_for_new_blocks`, reads one node's state. Withholding `final` until the entry node reports the block would cost a round, and would not cover any other node. Only the read index does.

**Tests.** `TestReadReflectsTheClientsOwnResult`, `TestReadReflectsEveryTransferThatTheClientHasProved`, `TestLookupReflectsTheClientsOwnResult`, and "a read is never below a final transfer that the client has seen".
