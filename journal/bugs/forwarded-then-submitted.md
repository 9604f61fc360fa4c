# A restarted node refused a transfer that a peer had forwarded first

- **Found by** an independent tester who checked clients' records against the promises (a model).
- **Symptom.** In a partition, a validator accepted a transfer and, after SIGKILL, refused it with `no_quorum`. It became final after the heal.
- **Cause.** Only a submission that inserted a transfer recorded its id, and a peer's forward had inserted this one.
- **Fix.** The first client submission of a queued transfer records it. Resends still do not, so they cannot displace other ids.
- **Test.** `TestTransferThatAPeerForwardedFirstIsNotRefusedAfterARestart`.
