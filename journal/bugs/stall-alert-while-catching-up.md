# No critical alert fired while a stopped chain was `catching_up`

- **Found by** an independent test of the operator's tools (a model), after all validators had lost their blocks.
- **Cause.** `BulrushFinalityStalled` exempted every node in that state.
- **Fix.** It exempts only a node whose executed height or restored chunks have changed within a minute. `bulrush_catch_up_restored_chunks` is new.
- **Test.** "only a catch-up that advances excuses a stall" in `deploy/alerts_test.yml`.
