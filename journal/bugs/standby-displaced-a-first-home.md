# A standby that connected first kept its validator from signing

**Found by** `historycheck -scenario wrong-clocks` (seed 20102), whose network never started. The clocks were not involved.

**Cause.** Peers give a key's [validator connection](../decisions/standby-connections.md) to the process that the lease names, and otherwise to the first that connects.
The wildcard lease of a launch, an upgrade or a new key names none. A standby from `init --recover` connected a few milliseconds before the first home, which then counted as displaced and did not resume.
The chain needed its weight, so no lease could be granted, and the stall lasted until the standby was stopped. A home with an operator's override beside a running standby was in the same position.
The simulator starts second homes only after the first grant, since two from a plain `init` may both sign.

**Fix.** The hello states whether the home has an override, which a first home has. Such a process ranks below the lease's home and above any other.
The flag is fixed while the token is, because a change of identity closes all connections, and every validator would lose them at its first grant.
It affects only connections. Who may sign is unchanged.

**Test.** `TestFirstHomeResumesAlthoughItsStandbyConnectedEarlier`.
