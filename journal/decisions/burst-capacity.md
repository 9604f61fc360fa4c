# The capacity of a burst

## Question for many machines

Which resource limits `burst-wide` and `burst-random-entry` at 300 validators, five to a core, and what does each candidate change gain there?
One machine has neither the tunnels, the distances nor the spread between hosts. One set of 67 machines over three sites runs `burst-wide`, and one of 65 the other scenarios.
Each candidate runs on the same set as its baseline.
