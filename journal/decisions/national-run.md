# The national scenario on 287 machines

## Question and prediction

Does a network of 300 validators with a core each carry 65,000 transfers/s, and do streamed payloads help once cores are not shared?
No smaller set can say, since a leader's and a relay's bytes grow with the number of receivers.

With five validators to a core, a transfer costs each 8 µs on fast machines and 15 µs on slow ones. So 65,000/s should take 50 to 100% of a core, before the leader's serial work.
The simulator, with 90 validators, gave a p99 of 1.0 to 1.6 s without streaming and 0.6 to 0.8 s with it. We predict that only fast machines carry the burst, and only with streaming.

## Result

One run of 75 s each, with a burst of 25 s, on the same machines with IFMA. The prediction held in part: streaming was necessary, but the cores were far from full.

| payloads | ordered in the burst | p50, ms | p99, ms | gap, ms | cores per validator | p99 at 10,000/s, ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| in the proposal | 47,000/s | 5,112 | 10,326 | 1,097 | 0.30 | 429 |
| streamed by the coming leader | 61,000/s | 1,052 | 2,919 | 835 | 0.39 | 418 |
| streamed by four disseminators | 63,400/s | 597 | 1,824 | 437 | 0.39 | 349 |

The last column runs the same code in all rows, so it shows the noise. Peak memory was 480 to 560 MiB, and a fifth of a validator's time in the first row went to the kernel's zeroing of new pages.

The checker called all three runs invalid. The five validators on links of 20 Mbit/s cannot receive a burst of 47 Mbit/s. They were still catching up when the drain, shortened to 20 s, ended, and one to four of them left no record.
It found no violation that concerned another node.

## The shipped design

Do the receipts, the automatic choice of streaming and the new block limits keep that result? One run of 120 s with the full drain, at 0221b15c, says no.
These machines were slower: the p50 at 10,000/s was 225 ms instead of 180.

| window | ordered | blocks a second | cores per validator |
| --- | ---: | ---: | ---: |
| before, p99 489 ms | 10,000/s | 14.6 | 0.17 |
| burst of 40 s | 33,100/s | 4.5 | 0.35 |
| the next 20 s | 25,100/s | 4.3 | 0.27 |
| the last 20 s | 15,000/s | 4.3 | 0.39 |

Validators did stream, in about 870 of 2,061 blocks. But throughput fell while the backlog lasted, and 571,000 of 3.4 million transfers had no result after the drain.
The checker found no fork and no lost final transfer. The summary did not show the cause. [A later entry](national-collapse.md) has it.

## Question for a second run

Which step limits the shipped design in that burst: the validators, the leader or the clients? One machine cannot give 300 validators a core each, so the same
287 machines run it again, with metrics every six seconds and profiles of validators and clients. Two sets of 56 of them then profile `burst` and `large-state`, kernel and tunnels included.
