# An old height or balance was marked as current

**Found by** an independent test of the core, once each.

**Symptoms.** A new validator in `voting` gave `final_height` 1,037 without `is_stale`, while the chain was at 3,760. And `GetAccount` marked a state of 11 s earlier with `is_current`.

**Causes.** A validator enters an epoch before it has fetched the blocks of the last one, and so raises no height then. Catch-up reports at most once a second, and the core reports only with a block of its own era. Staleness used the executed block.
`GetAccount` read the state, waited for the node's threshold, and only then asked whether the node was current. `ListAccountTransfers` had the same order.

**Fix.** A validator reports the start of its era as soon as it has that block. Both calls need the node to be current before and after the read.

**Tests.** The simulator now checks that a voting validator has reported the start of its era. About 4% of the seeds of `changes` failed that check, and `TestValidatorReportsTheStartOfItsEraBeforeItVotes` has eight of them. `TestAccountThatWasReadInAStallIsNotCurrent` covers the call.

**Cost.** One sync in a validator that catches up across an epoch.
