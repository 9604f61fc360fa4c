# A node without a quorum denied the proof of a final transfer

- **Found by** an independent tester of the recorded history (a model).
- **Symptom.** A node accepted a transfer and was partitioned, and the majority finalized it. `GetProof` there gave `not_found`, and three such nodes ended the client's search.
- **Cause.** Only an unknown transfer was checked for a lost quorum, not a pending one.
- **Fix.** `GetProof` gives `unavailable` with `no_quorum` for both. `LookupTransfer` still gives the status `unknown` with `pending`, which denies nothing.
- **Cost.** One status read per request for a pending transfer.
- **Test.** `TestProofOfAPendingTransferIsUnavailableWithoutAQuorum`.
