# An archive was ready before a filled gap was indexed

**Found by** an independent test of the operator's tools. For up to half a second after `/readyz/archive` passed, a look-up of a final transfer gave `catching_up`.

**Cause.** The check ignored the indexes, which learn of a filled gap after a delay.

**Fix.** It fails while an index lacks a stored block below its latest ones. Queries wait for the latest ones themselves.

**Test.** `TestIndexHasAGapUntilPrependedBlocksAreIndexed`. The original case passes in 3 of 3 trials.

**Cost.** An archive is also not ready while it rebuilds a lost or damaged part of an index.
