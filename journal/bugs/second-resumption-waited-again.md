# The second of two needed validators waited for another stall

**Found by** `historycheck -scenario random-with-clocks` (seed 30105): finality resumed 12.6 s after the repair, although within three rounds. The clocks were not involved.

**Cause.** The chain needed two validators that had lost power, while a third one stayed down. Each resumes its lease once a quorum reports 5 s without a certificate.
The first did so, and its units certified one block from before the stall. That ended every report 130 ms after the last had begun, between two queries of the second validator, which then waited another 5 s.

**Fix.** If a certificate follows a stall within 5 s, a node reports the next stall after 1 s. Going on to report the old stall for a fixed time was rejected,
because a disk image could then resume its lease on a growing chain. A resumption by the lease's own home is safe at any time.

**Test.** `TestStallThatResumesBrieflyIsReportedSooner`. The race on real processes needs a window of about 100 ms, so no scenario repeats it.

**Remainder.** In seed 4012706 of the suite `changes`, the first validator had fetched a certificate just after its start. So it had seen no stall of 5 s itself, and its report took another 5 s. A process that resumes among stalled peers now counts that as its stall (`TestResumedProcessReportsTheNextStallSooner`).
