# Standbys lowered the read barrier

**Found by** an independent test of the core, with seven validators and five standbys at a site that was cut off.

**Symptom.** A validator that was recovered at that site reported a balance from before a payment that it had reported, at first with `is_current`.

**Cause.** The barrier relies on the votes of a quorum. A standby has cast none, but its start-up response counted with its key's weight.

**Fix.** A process whose home does not own the latest lease marks its response, and no barrier counts it. The same mistake was in four more places:

- A former holder that is cut off believes that it owns its lease. After a loss of data, a response from an era before the key's current lease no longer counts.
- A restarted home without the lease counted its own log with its key's weight. It does so only beside its holder, where it follows the chain as an observer does.
- Standbys completed the quorum of reports for a resumption, so a disk image resumed at a site where no peer could hold its later units. Only owners count now. Any home can still show the role `needs_override`.
- A standby that was out of service told observers a height with its key's weight. It now states none, as an observer does.

**Tests.** `TestStandbysGiveNoReadBarrier`, `TestFormerHolderGivesNoReadBarrier`, `TestStandbyStatesNoHeights`, `TestStandbysCompleteNoQuorumForTheResumptionOfADiskImage`, and the simulator's suite `standbys`. The original case passes.

**Cost.** A restarted validator serves no balance until the owners of a quorum respond. Beside a lost home that is waiting for its lease, it may resume after 5 s instead of at once. A standby of 0.5.0 does not mark its responses, so it counts until it is upgraded.
