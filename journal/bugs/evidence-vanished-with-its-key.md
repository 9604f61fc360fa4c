# The evidence against a key vanished when the key was retired

**Found by** the history checker's scenario `reinstatement`. The manual and that checker were first changed to allow it, which a review of the tests then noted.

**Symptom.** After a reinstatement or a removal, no node listed the equivocation, although each must be recorded. It stayed only in its block, which validators prune.

**Cause.** One list served both the bans, which are by index and must not pass to a new key, and the clients.

**Fix.** A record that no longer applies moves to a second list, which each new log repeats and only `ListEvidence` reads. Clients, also those of 0.5.0, already verify a record by the key of its era. The checker's exemption is gone.

**Test.** `TestEvidenceOutlivesTheRemovalOfItsValidator`, and the scenario.

**Cost.** One record in the log for each such key. The list can have several keys of one `validator_index`.

**Limits.** A home that is new since the change has no record. One whose equivocator named an era after the change is dropped, because clients would check it against the next key.
