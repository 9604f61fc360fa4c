# A retry that no nonce file recorded paid twice after an export

- **Found by** an independent tester of the clients (a model). It was a known issue after [the earlier fixes](retry-after-an-export.md).
- **Symptom.** `transfer --nonce` paid again on the new chain if the nonce file was lost, or the second version had made the first attempt.
- **Cause.** Nonces restart at 0, and nothing showed that a genesis was an export. The retry and a new payment had the same arguments and files.
- **Fix.** `genesis build` records `predecessor_chain_id`. On such a chain, `--nonce` sends only a payment that the nonce file has for it, or for which `--nonce-chain-id` names it.
- **Rejected.** Requiring that flag on every chain breaks every script with `--nonce`. Exporting the nonces changes the accounts file, the ledger and the proofs. A chain id that covers the field breaks other verifiers, and existing chains could not add it.
- **Cost.** After an export, scripts that choose nonces need the flag, and earlier versions need a genesis without the field.
- **Tests.** `TestUnrecordedPaymentIsNotRepeatedAfterAnExport`, `TestExportFromHaltedNetworkLaunchesNewGenesis`.
- **Remains.** A genesis without the field looks like a first chain (`TestKnownIssueGenesisWithoutAPredecessorRepeatsAnUnrecordedPayment`).
- **The same mistake.** `transfer.js` paid again if its state was lost and the retry had the new `CHAIN_ID`. It now reads the genesis before an unrecorded `NONCE`, and takes `NONCE_CHAIN_ID` (`transfer.test.js`). That costs one call, and nothing is sent if it fails. If its node's genesis lacks the field, it too pays again unless it gets `NONCE_CHAIN_ID`, as one run on real processes showed.
