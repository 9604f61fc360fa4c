# The round on the testbed under rules version 2

## Question for many machines

One machine cannot show what a message costs on the testbed's hosts, nor how five validators take turns on one core while 55 other machines wait for them.
Do leases, early era ends and the larger transfers cost latency there, against 2bb55a1? And which steps make up the round and the tail in `fork-bomb` and `burst`?
The testbed's 63 machines are the smallest set that runs those scenarios as defined.

A second question followed. What do top-ups, early proofs and the handling of slow leaders each gain there, and is the burst back at the level of 2bb55a1?

A third: did rules version 2 break the scenarios that one machine cannot run validly (`overload`, `power-loss`, `burst-failure`, `deep-forks`, `slow-leaders-worst`), and what does the AVX2 verifier carry?
