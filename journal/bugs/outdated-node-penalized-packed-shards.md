# An outdated node penalized honest relays for packed shards

**Found by** a test of the upgrade from 0.5.0. A node in `upgrade_required` disconnected honest peers with an error about shard version 4.

**Cause.** Leaders used [that format](../decisions/network-cost.md#changes) from the first era of rules version 3 on. An outdated node stops at the start of that era.
It drops the era's other messages unread, but decodes a shard before it looks at its own state. It drops a malformed shard of any later era without a penalty.

**Fix.** Leaders pack the groups only from the second era of that version on, or from the start of a chain whose genesis has it.

**Test.** `TestShardsHaveNoPackedGroupsInTheEraOfTheActivation`.

**Cost.** The shards of one era have up to a sixth more bytes.

**Real processes.** Two nodes of 0.5.0 among 16 each logged 20 such penalties before, and none after. Each still disconnects every peer once for 1 s, when that returns a checkpoint of version 3.
That is how 0.5.0 detects later rules, so it cannot be avoided.
