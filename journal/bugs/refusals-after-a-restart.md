# A restarted node refused transfers that it had taken or reported

**Found by** a tester that followed up leads from the code (a model). After the removal of `data/ledger`, a node responded `refused` to a transfer that it had
reported final. After SIGKILL it did so for one that it had forwarded and that was final at its peers.

**Cause.** A refusal relied on the ledger and the pool. The first was behind the node's own reports, and a restart empties the second.

**Fix.** A refusal that a retry can cure becomes `unknown` while the node has lost data, and from a start until the node has caught up or found that it has no quorum.
It also does if `data/index/accepted`, a ring buffer of the last 32,768 accepted ids, had the transfer at the start.

**Tests.** `TestNodeThatMayLackReportedBlocksRefusesNoValidTransfer`, `TestTransferThatAnEarlierProcessTookIsNotRefused`.

A tester of the fix (a model) erased the record with resends of pending transfers. Only new entries are written now, and a process continues after its
predecessor's (`TestNeitherResendsNorLaterProcessesDisplaceAnAcceptedID`).

**Cost.** One write of 8 bytes per transfer for each request, and 256 KiB of disk and memory.

## After a power loss

That file is not synced, so a node without a quorum still refused a forwarded transfer after a power loss. Reading the code showed a second window:
the pool could forward the first transfers of a request before any id was written.

**Fix.** `data/index/accepted-state` holds `synced` after a clean stop, and otherwise the ids of the boot and the mount, synced before the first admission.
A process that finds other ids, or no such file beside stored blocks, responds `unknown` instead of each retryable refusal. That lasts through restarts,
until 1,024 blocks after a catch-up, twice the age at which a peer expires a transfer. Ids are now written before the pool inserts their transfers.

**Rejected.** A sync before each forward adds disk latency to every payment. Distrusting every unclean stop would end the refusals of a killed node without a quorum.

**Tests.** `TestAcceptedTransferIsNotRefusedAfterAPowerLoss`, `TestKilledNodeRefusesNewTransfersOnlyWithAMountID`, `TestIDsAreAnnouncedBeforeTheirInsertion`.

**Cost.** Two syncs per start and three per stop. The same period follows an upgrade, the removal of `data/index`, and a kill in a new container or on a system other than Linux.

**The period without refusals did not end** on a node that received no submission, because only `Submit` ended it. An independent tester of payments (a model) found that. Finality ends it now, at the cost of one sync on the consensus loop (`TestLostIDsExpireWithoutSubmissions`).
