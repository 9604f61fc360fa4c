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

**Open.** That file is not synced, so after a power loss a node without a quorum can still refuse a transfer that it had forwarded, though never one that it reported final
(`TestKnownIssuePowerLossErasesTheAcceptedTransfers`). Responding `unknown` to everything there would break the promise that a side without a quorum refuses,
and a sync would have to precede every forward.
