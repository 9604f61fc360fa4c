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
