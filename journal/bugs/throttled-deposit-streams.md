# A deposit stream fell behind for good

**Found by** independent tests of the clients and of the limits.

**How it showed.**

1. Beside two honest validators, one archive responded after 2.5 s with valid states of exactly the requested height. Both clients advanced by one block per page, and reported nothing.
2. A TypeScript stream of 101 addresses stayed with a node that gave one valid block every 2.5 s.
3. With honest nodes and 3,000 deposits a second to 100 addresses, a stream that resumed 90 s behind was 227 s behind four minutes later.

**Cause.** A stream turned to the blocks only after a failure of the histories, so any slow success held it. The archive chose the end of each page.
In Go, an eviction also dropped the states from which the next page counts, so each page downloaded the day again. TypeScript had no check for a throttling node.

**Fix.** The same in both clients:

- If the histories are late, the stream filters blocks beside them, and takes whichever page is ahead. A lagging stream that is on the blocks does not pause for a new attempt.
  From then on the histories have one open call. With 16, the archive gave the blocks a seventeenth of its budget, and the first version of this fix had not caught up after 165 s.
- A lagging stream requires a page of 1,024 blocks, or up to the final height. That length doubles while pages have few entries. A page of over 65,536 entries yields to the blocks.
- A lagging block reader tries another node every 2 s, and an eviction keeps each address's last state.

A deadline for the histories, without the race, was rejected: a slow link would then never finish a page, and it has even less capacity for blocks.

**Tests.** `TestSlowArchiveDoesNotThrottleADepositStream`, `TestSlowHistoryYieldsToTheBlocks`, `TestPagesOfALaggingDepositStreamGrow`, `TestLateHistoriesLeaveTheArchivesBudgetToTheBlocks`, `TestEvictionKeepsTheCountsOfADepositStream` and `deposit-lag.test.ts`.

**Result.** Streams that resume 10 minutes behind at 3,000 transfers a second, with one validator, an archive on two cores and the client on one, beside other work. Seconds until the lag is under 5 s, and peak MiB, from one run each:

| addresses | transfers to 100 addresses, archive without samples: Go | TypeScript | all to one address: Go | TypeScript |
| --- | --- | --- | --- | --- |
| 1 | 3 s, 63 | 51 s, 291 | 56 s, 117 | 123 s, 326 |
| 100 | 62 s, 164 | 96 s, 334 | 47 s, 118 | 115 s, 247 |
| 101 | 20 s, 36 | 82 s, 200 | 36 s, 36 | 114 s, 218 |

**Cost.** While the histories are late, the client downloads blocks too. A lying archive can still delay a current stream by 2 to 5 s, and make it filter blocks.
