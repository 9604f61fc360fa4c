# A paid transfer was "not found", and a stored block "pruned"

**Found by** independent testers of the clients and the API (models). One cut-off node made a look-up `ErrNotFound`. So did three pruned validators beside an archive that was never called.
A restart of the archive for 1 s ended a block stream with `PrunedError`.

**Cause.** A query returned its most informative error, however few nodes gave it and whatever they had searched.

**Fix.** `ErrNotFound` takes three nodes, and is confirmed at those that hold every block. `PrunedError` takes all nodes and names the lowest height.
A node without a quorum responds to a look-up with `unavailable`, and the status page names the heights that it searched.

**Tests.** `TestNotFoundNeedsThreeNodes`, `TestSearchReachesTheArchive`, `TestPrunedErrorNeedsEveryNode`, `TestNodeWithoutAQuorumGivesNoNegativeLookup`.

**Cost.** With over three nodes, negative look-ups cause three more calls each, and one status query per node and minute. While a node is down, a stream below the others' retention fails only after a minute.
