# Rounds under a backlog

## Problem

`burst-wide` ordered about 10,000 transfers a second while a fifth of all machine time was idle, and cheaper signatures did not change that.
A round is a sequence: broadcast, validation, sync, the leader's wait, the build. Of 288 ms, the 201st confirmation took 158 and the wait and the build about 100. A round without a payload took 130 to 220.

## Method

300 validators over three sites with the hostile mix, 1 million accounts and AVX2, under 18,000 or 24,000 transfers a second for 96 s. Machines differ too much for pairs of runs,
so one run switched each variant every 3, 6 or 12 s. Rates are of the rounds without a failed turn or an era change, about 50 to 140 per variant. Differences below 5% are noise.

## Changes

| change | before | after |
| --- | ---: | ---: |
| A full block takes up to 750 ms instead of 333. Measured at 667. | 11,000/s | 14,700/s |
| Under a load, the leader waits 0.2 estimates for a summit level instead of 0.5, and a speculation is postponed by 1/12 instead of 1/4. Measured together. | 14,200/s | 16,100/s |
| The first shard of a proposal of 512 KiB or more restarts the hedge, once for each of two leaders. Separate runs on other machines; the first also had longer blocks half of the time, and the second has the row above. | 12,400/s overall; about 22 of 96 s in competing proposals | 16,600/s; 2 backups in 199 rounds |
| A payload above the recent ones lengthens the next timeout, to 2.5 times at most. It was [removed again](burst-capacity.md#what-failed). | 5 hedges in the 9 rounds after one era change of `burst-failure` | not measured alone |

The target interval is eight intervals of small blocks, from 450 to 750 ms, or three such intervals if that is more. The floor was 333 ms. Raising it was not measured alone: a fit of
`burst-random-entry`, 49 ms plus 54 µs per transfer, predicts 5% more. A *load* is a median payload of 128 KiB, so nothing changes at 3,000 transfers a second.

**Wrong guess.** The eight intervals were first those of the lower quartile. Intervals come from block times, and after an hour the testbed's clocks differed by 100 ms. The quartile then fell,
blocks took 350 to 400 ms again, and two runs of `burst-wide` ordered about 13,000/s. They now use the median.
That restored rounds of about 500 ms, but the one run with it, at 8 million accounts, ordered 13,500/s, and the run before it on those machines 14,400. So the longer blocks have shown a gain only with 1 million accounts.

**Competing proposals.** A broadcast of 1 to 2 MB took 200 to 750 ms, and the hedge came after about 650. The backup then got every entry again and broadcast a second full block.
That split the confirmations and made the next round late too, for up to five rounds.

## Costs

- Accepted transfers wait longer in an overload, by up to the ratio of the intervals. `overload` was not run again.
- Under a load most blocks need two summit levels, and so three rounds for a proof.
- A hostile leader that sends one shard of a large proposal extends its failed turn from 2.4 to about 3.9 estimates, by calculation. That needs a median payload of 171 KiB.
- Blocks reach 1.3 MB. After a minute at 17,000/s the mean memory was 231 MiB, and the peak 259.

## What failed

| variant | result |
| --- | --- |
| No wait after the quorum | 3% more. Summits needed five rounds or a witness step, and clients got no results for seconds. |
| No wait from 214 units on | 4% more, with summits of up to four rounds |
| No delay before a speculation | 4% more |
| Speculation at nice 8 | 10% more with short blocks, nothing with long ones or in `fork-bomb` |
| Blocks of 1.2 s | 15% more in the good rounds, but more competing proposals, and 265 MiB |
| Forwards of 1.75 shares, and larger pools | 3% less |
| `fork-bomb` without the wait for a margin | The same round, and a p50 of 160 ms instead of 149 |
| `fork-bomb` with a `min_timeout` of 100 ms | A failed turn was 17 ms shorter, but backups proposed against 7 honest leaders instead of 3. |

## What stands in the way

- **Era changes** take 8 to 15% of a saturated network's time, at about 1.1 s each, and witness steps about 2% more. In `fork-bomb` the first block of an era has a median latency of 220 to 270 ms against 150.
  Only [overlapping eras](era-handover.md#not-built) would remove that.
- **The machines that set the pace are busy.** The slowest fifth has under 7% of idle time, and two to four machines fall behind by seconds.
- **A failed turn** adds about 80 ms in `fork-bomb`, and hostile leaders fail again when their suspensions end, after about 100 s.
- **`fork-bomb` is no faster.** One valid pair on the same machines had a p99 of 450 ms, against 430 for ec101492.

## Slow periods in a backlog

`burst-wide` at twice its rate drained at 14,259/s, with two periods of 10 s at 70 and 78% of that. Each held an era change, which restarts caused every 11 to 20 s.
Of ten gaps of a second or more without a final transfer, six began within 1.5 s of the start of an era, and the longest took over 3 s. One block is a thirteenth of a period, which adds its own spread.
Rarer era changes would leave each such period as slow, so only [overlapping eras](era-handover.md#not-built) would help. `TestKnownIssueEraChangeHasRoundsWithoutABlock` counts the rounds.
