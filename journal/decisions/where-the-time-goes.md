# Where the time goes

## Question for many machines

In which phases of a round does a transfer wait at full size, what do the machines do meanwhile, and why are the last ones last?
One machine has neither the tunnels nor the spread between hosts. Two sets of the testbed's 63 machines run `fork-bomb` and `burst`, because sets differ.
