# An abstaining copy kept a sole quorum from its peers

**Found by** an independent tester of the core (a model), on real processes with weights 7, 1 and 1.

**Symptom.** After an [abandoned takeover](sole-quorum-withholds-its-units.md), the copy kept running and took the key's connections. The original finalized alone, and its peers did not vote.

**Cause.** A second home disconnects only with start-up responses of a third of the weight. All peers of a sole quorum together have less.

**Fix.** One response suffices for a sole quorum that abstains. Without another process its chain is stalled anyway. No rule of signing changes.

**Test.** `TestAbstainingCopyOfASoleQuorumDisconnects` fails without the fix. On real processes a peer voted for 2 of 120 s before, and for all 120 s in both runs afterwards.

**Cost.** While it is disconnected, the copy serves no blocks to validators. It then repeats its start-up, and stays `catching_up`.
