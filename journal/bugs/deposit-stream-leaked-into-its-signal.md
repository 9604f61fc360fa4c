# A TypeScript deposit stream leaked memory for each page

**Found by** an independent test of the clients. After 707 pages, the caller's `signal` retained 708 entries: about 140 MB a day for a stream on the blocks, by extrapolation.

**Cause.** Each page combined that signal with its own by `AbortSignal.any`. Node.js 20 keeps a `WeakRef` to the result in each source for good. `getAccount` had the same call.

**Fix.** `linkSignal` forwards the abort with a listener, which it removes when the page ends. No code calls `AbortSignal.any`.

**Test.** "a stream leaves nothing in its signal, which still ends it" in `deposit-lag.test.ts`.
