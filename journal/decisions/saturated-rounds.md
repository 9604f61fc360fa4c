# Rounds under a backlog

In `burst-wide` a full block took a third of a second, of which a round without a payload took 130 to 220 ms.
One run on 300 validators alternated the target between 333 and 667 ms every 12 s. It ordered 11,000 and 14,700 transfers a second.
The target is now eight intervals of small blocks, from 333 to 750 ms, or three such intervals if that is more.
