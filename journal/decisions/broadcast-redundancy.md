# The redundancy of a broadcast

## Question for many machines

On loopback a byte is nearly free, so one machine cannot show what the code's redundancy costs where packets use the validators' own core.
How does a testbed machine divide its time at 3,000 and at 15,000 transfers a second, and how much shorter is a round with less redundancy?
The testbed's 63 machines are the smallest set that runs those scenarios as defined.
