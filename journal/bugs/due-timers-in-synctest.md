# `TestLatency` crashed under the race detector

**Found by** a CI run on a busy machine: SIGSEGV in `runtime.(*timer).modify`, from `Timer.Reset(0)` in a `synctest` bubble.

**Cause.** In Go 1.26.8, `modify` runs a bubbled timer that is already due on the caller's thread. `unlockAndRun` then uses `bubble.timers.raceCtx`,
one race detector context for the whole bubble, without a lock. Two threads that do so at once corrupt it. Outside a bubble each processor has its own context, so the product was not affected.
A test with 8 goroutines that call `Reset(0)` in a loop crashed in 5 of 5 runs, and with `Reset(1)` in none of 5.

**Fix.** No code that runs in a bubble starts a timer with a delay under 1 ns: the client's route, timeout and retry timers, and the ledger's pacer.
The bubble's root goroutine then runs them one at a time.

**It recurred** as `CHECK failed: slot_locked`. A `select` also runs a channel's timer on its own thread, if that became due while nobody waited for it, and no code can avoid that.
Under the race detector, bubbles now have one processor: through `testutil.RunInBubble`, and through `TestMain` in `client`. The detector follows happens-before edges, so it still finds races there.

**Test.** `TestTimerDelayIsPositive`. **Cost.** None.
