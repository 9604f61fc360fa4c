# A restored disk image signed twice and gave an old final height

**Found by** the project's own tests, as a limit. An independent test of the core showed both effects on real processes, with a restore of the node's file system.

**Cause.** Nothing on a disk tells its image from a crash, and only a peer that held a later unit could reveal it.

**Fix, for a host that has not rebooted.** The [earlier arguments](final-height-of-an-old-disk.md#what-no-node-can-do) assume that the disk is the only state that outlives a process. The host's memory is another.
After each sync, and before the unit or height leaves, a node writes its count of own units and its reported height to a small file in `/dev/shm` (`replica/progress_marker.go`). A log below that marker is rolled back: the home gives up its lease, and withholds its final height until it has caught up.
That covers volume snapshots and files that are restored in place. Standbys [no longer help](standbys-lowered-the-read-barrier.md) an image to resume either.

**Tests.** `TestRestoreWithoutARebootNeverSignsTwice` and `TestImageWithoutARebootGivesNoOldFinalHeight`. `TestKillAtAnyDiskOperationKeepsTheHomeID` guards against a false alarm, of which 2,000 random seeds had none.
The original script waits for the old height and for a new unit, and now gets neither. With both waits made optional, it finds no evidence and no lower height.

A first version forgot the image's home id. The rebuilt home then did not own a lease that a request of its original won in the next era, and the chain stalled again (`TestRestoredThirdWaitsAndKeepsAFinalPayment`).

**Cost.** Up to two writes of 24 bytes to memory per round, without a sync, and one page per home until the next reboot. In a stall, an image that was harmless now needs a rebuild too.

## What remains

| case | attempt or argument |
| --- | --- |
| An image that starts after a reboot, on another host or in a new container | Its inputs equal those after a power loss at the time of the image, after which the validator must sign and the node must give its height. [Acknowledgments before each unit](../decisions/acknowledged-units.md) would tell them apart, and cost 13 times the latency. Waiting for every peer would let one stopped validator block each resumption. |
| A backup that is wrongly confirmed as a move | The original's marker could overrule the operator on that one host, and did in a first version. It was removed: a move goes to another host, and the fault tests cause their bans this way. |
| A memory image | It includes the marker. |
| A rebuild with a withheld unit | The holder of the unit responds as an honest peer without it does. A marker or an acknowledgment can only show that the unit exists: the key could then never sign in that era, and the stall would be permanent. |
| Two homes from `init` before the key's first grant | Each sees what a single first home sees, which must sign for a genesis to start. A quorum that durably binds the key to one home id would exclude the other. That needs a new message and a log record at every peer, which 0.5.0 lacks, and a home that is lost before the first grant would then need a rebuild. It was not built. |
| A lower `threshold_percent` after a loss of data | [The signatures that proved it may exist nowhere](threshold-of-a-wiped-validator.md#what-remains). A marker could keep the number, but a node reports only what it can prove. |
| A wiped observer that is created again without `--recover` | It is a new node, and gives the heights of one. This explains the lower heights above 33% that the same test saw at an archive. Treating each new observer as wiped would keep one with a threshold of 66% in `catching_up` while any validator is absent. |
