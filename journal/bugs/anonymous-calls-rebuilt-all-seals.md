# Anonymous calls rebuilt all missing seals ahead of accounts

**Found by** an independent test of the stored seals. On an upgraded validator with 150 s of history at 25,000/s, 23 calls of `GetExpiryProofs` with random ids delayed another client's late transfer from 1.4 s to 14 s or more.

**Cause.** Rebuilds ran in the order of arrival, without a share per client, and outside the CPU budget. `GetExpiryProofs` has no sender, so anybody could fill that queue.

**Fix.**

- A rebuild for a submitted transfer, whose sender has an account, preempts an anonymous one. That starts again afterwards.
- An anonymous rebuild runs in steps on its client's share of the budget of queries, so it takes no more CPU than other queries can.
- Each client has one position in the queue for each of the two kinds, so clients are served round-robin.

Refusing anonymous rebuilds was no option: a client that only holds a stored transfer, or whose sender has no account, needs the proof too.

**Tests.** `TestAnonymousRebuildNeedsTheBudgetAndIsPreemptedByAnAccount`, `TestRebuildsServeClientsRoundRobin`.

**Costs.** A preempted rebuild loses its work, and anonymous ones wait for as long as accounts request missing seals. Anonymous callers can still have every missing seal written once, within the disk cap.
