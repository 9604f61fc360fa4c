# `export` succeeded below the certificate of a later epoch

- **Found by** an independent test of governance, on real processes.
- **Symptom.** A validator that was stopped during its catch-up exported height 6, although `data/epochs` proved a halt at height 223.
- **Cause.** Nodes fetch epochs before blocks, and `export` read only the certificates of the block store.
- **Fix.** It refuses below the latest checkpoint of the epochs, the store or the log.
- **Test.** `TestOneExportSufficesAfterAHaltButNoneBelowIt`.
