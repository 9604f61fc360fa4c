# A copy became the first home of a rotated key

**Found by** two independent tests of the operator's tools. One read it in the code, and the next showed it on real processes.

**Symptom.** A file backup from before a key rotation resumed the new key's lease in a stall without a command, signed twice and got the validator banned.

**Cause.** At a rotation, any home with an id that had seen no missing unit got the new key's wildcard. A copy draws an id at its first start. A former holder that was stopped before a failover passed too.

**Fix.** A home inherits the wildcard only if its log is of the old key's last era, and it owns that era's lease. Any other home also loses an old override, which would match the wildcard.

**Tests.** `TestOnlyTheOwnerOfTheOldLeaseIsTheFirstHomeOfARotatedKey` and `TestHomeThatMissedTheLastEraOfItsKeyIsNoFirstHome`. The original case passes.

**Cost.** A validator that was stopped or behind during that last era gets its lease as a standby does, a few seconds later. If the chain stalls before that and needs it, its operator must run `confirm-moved-home`.
Such a home cannot know whether its lease had moved, since the epoch's checkpoint has only the new key's lease.
