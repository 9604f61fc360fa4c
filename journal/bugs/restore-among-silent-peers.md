# A restore among many silent peers never finished

Seed 2 of `bulrush-sim run --suite attacks --validators 100` has a snapshot every 4 blocks, one honest validator with two-thirds of the weight, and dozens of light ones that ignore requests.
A lagging validator restored snapshots for three minutes without catching up.

| cause | change | eras until the run ends |
| --- | --- | --- |
| Each refusal of a pruned height halved that peer's weight in the draw. So the heavy peer came after untried, silent ones, which cost up to 4 s each. | The choice of a snapshot restores the weight of the peers that have responded. | 29 |
| A snapshot that no current peer keeps was requested 24 times, which took 20 s. | Six failures end the restore of an obsolete snapshot. | 12, with both |

Either change also alters the seed's schedule, so those counts are no controlled comparison.
