# An observer stayed connected to a standby

**Found by** sweeps of the simulator: `standbys` seeds 4020311, 4020904 and 4022033, and `changes` seed 5011034.

**How it showed.** An archive never filled its gap, and observers stopped at one height, although every holder was reachable.

**Cause.** An observer has one connection per key. After a fault it had reached a standby, which had the same gap or no source of blocks. Only validators searched for the holder. An observer replaces one connection a minute, but none with up to four validators, or while it reaches fewer than four.

**Fix.** An observer knows no leases, but the holder keeps its address record the latest of its key. So an observer runs the validators' search while its connection states another address. It keeps that connection until another process responds. The simulator models this.

**Limit.** The processes of one key never connect, so the standby of a sole validator follows nothing. It could not take the lease either, since the chain stalls with its holder. The simulator no longer requires progress of it while the holder votes.

**Cost.** At most one dial per backoff period and key.

**Tests.** `TestObserverMovesFromAStandbyToTheHolder`, in `mesh` and in `sim`.
