# Accepted timing settings that crashed a node

**Found by** a tester of histories (a model), from a lead in the code.

**Symptom.** With `min_timeout = max_timeout = "2562047h47m16s"`, a validator exited with a stack trace.

**Cause.** `Timing.Validate` had no upper bounds, and the timers add and multiply the settings.

**Fix.** Each of the five settings is at most one hour. The largest multiple, 4,096, then fits.

**Test.** `TestValidateRejectsDurationsThatWouldOverflow`.
