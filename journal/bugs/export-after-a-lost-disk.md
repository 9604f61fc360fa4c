# `export` accepted a home that had lost its data

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** After one start, or a rebuild without `--accept-risk`, an emptied or restored home exported the genesis balances or those of its backup.
- **Cause.** The start creates a valid log, which records the loss. `export` only checked that the log opens.
- **Fix.** It refuses such a home, and any copy, until the node has caught up or owns its lease again, or the operator discards the signing state. A discarded home adds no weight to a build.
  A draft claims no end of the chain, so it still works on a copy.
- **Tests.** `TestExportRefusesALossOfDataAfterAStart`, `TestMovedHomeExportsItsWeightOnlyAfterTheConfirmation`.
- **Cost.** A moved home needs `confirm-moved-home` before its export.
