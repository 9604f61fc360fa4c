# `export` succeeded below an imported certificate

**Found by** an independent tester of storage (a model), on real processes.

**Symptom.** With a truncated segment and an intact `certificate` of height 307 in `import`, `export` wrote the balances of height 128.

**Cause.** Its check counted only the segments and the home's own certificate files.

**Fix.** It also counts the valid certificates of imported and unproven files, and its error names those files. No rule of validity, finality or signing changed.

**Tests.** `TestExportRefusesAHomeBelowAnImportedCertificate`. The tester's case is now refused.

**Cost.** An operator completes or removes such an import before an export.
