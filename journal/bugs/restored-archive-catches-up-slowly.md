# A restored archive sometimes catches up slowly

**Open.** `historycheck -scenario restores` failed `resumption-after-10s` with seeds 604 and 7313, both beside other networks on the same machine. The archive took 23 s in the first,
and 11, 16 and 19 s in the second. Its log shows only "fetching certified blocks or a snapshot". The snapshot intervals were 4 and 8 blocks.
In the second run, one resend of an old transfer to a ready validator also timed out after 0.3 s. No response contradicted the order.

Seed 7313 passed twice on a quieter machine, as did the build before the changes of catch-up rates. With seed 604 that build took 14 to 17 s too, so they are probably not the cause.
The passes do not close the bug. Our guess, untested, is the disk: each snapshot syncs, on a loop device that shares it with the other networks.
