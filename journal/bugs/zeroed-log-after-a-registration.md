# A zeroed batch file was trusted if the era began during a registration

**Found by** an independent tester of the core (a model), by reading the code. A unit test confirmed it; it was not run on real processes.

**Symptom.** The validator loses its signed units, repeats a start id that its peers accept, and so can sign twice.

**Cause.** The check for an overwritten batch file applied only if the head file recorded a registered start. A rotation during the registration records a requested one.

**Fix.** The check applies to both. The request is synced before that rotation, so the batch file has a marker.

**Test.** `TestZeroedBatchFileIsNotTrustedAfterARotationDuringRegistration`.

**Cost.** A power loss during a log's very first registration could lose that marker. The validator then abstains.
