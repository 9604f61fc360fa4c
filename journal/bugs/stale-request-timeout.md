# A peer kept a request timeout high

**Found by** a developer (a model), in the code. On real processes it cost up to 4 s.

**Cause.** After a delay, the timeout of fetches is up to 4 s, and halves only when it expires. A peer that claimed to hold the data was preferred until its fourth failure,
and responded without data just in time. Each response recomputed the timeout from the samples of the delay.

**Fix.** An empty response to an attempt that a minority's claim has attracted gives no sample, and halves the timeout as silence does.
Attempts that are drawn by weight still give samples, because they are the only measure of a link that stays slow; each empty response halves its peer's chance of the next.

**Test.** `TestEmptyResponsesOfAHolderDoNotPreserveTheTimeoutOfAPastDelay`.

**Cost.** On a slow link, a request may be repeated early until the next sample.
