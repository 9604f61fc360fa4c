# A rebuilt home, or a backup from before the first start, counted with its weight in an export

- **Found by** an independent test of exports, on real processes.
- **Symptom.** `genesis build` reported that no final transfer was missing, omitted 4 to 6 of them, and the seal called them expired. With two restored backups, it omitted every transfer.
- **Cause.** Owning the lease was taken as evidence that the log has the key's last unit. A rebuild only fetches the units that surviving peers hold, and an unused first home owns the wildcard lease.
- **Fix.** Such a home exports weight 0 until it has signed a unit, which needs a start-up quorum ([design](../decisions/end-of-an-exported-chain.md)). No rule of validity, finality or signing changed.
- **Tests.** `TestRebuiltHomeExportsItsWeightOnlyAfterItsNextUnit`, `TestHomeThatHasNeverSignedExportsNoWeight`.
- **Cost.** A validator that has really never signed does not count either.
