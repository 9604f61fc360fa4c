# Narrowing its range did not free the full disk of an archive

**Found by** an independent test of the operator's tools (a model), on real processes. 0.5.0 has it too.

**Symptom.** Every start failed with `no space left on device`, and deleted nothing.

**Cause.** The pruning before the first write skipped archives, since the margin below a range is known only from the times of its blocks.

**Fix.** If a sealed file lies outside the range and a trial write fails, the start reads the margin from the sealed files, and prunes as a running archive does.

**Test.** `TestNarrowedRangeFreesTheFullDiskOfAnArchive`.

**Cost.** That trial write of 32 MiB, at each start of an archive that has such a file.
