# The faucet exceeded its limits

An independent tester of the API (a model) found the first two cases.

**A refused grant was returned with its signature and not counted.** Submitted to another node it was applied: one recipient got 13 grants. A refusal is now the error `unavailable` with the reason, and the signed transfer stays in the node. Test: `TestRefusedGrantIsNotDisclosed`.

**The first hour could have 199 grants,** because a token bucket of 100 also refilled by 100 an hour. The faucet now counts the grants of the last hour, which it already kept. Test: `TestFaucetKeepsItsTotalInEveryHour`.

**A locked balance** counted as funds, as a second tester showed: the grant ended as `insufficient_funds` and still used the recipient's turn. The faucet now compares its spendable balance. Test: `TestFaucetDoesNotGrantItsLockedBalance`.

**Cost.** A JSON client gets an error where it got a result with the status `refused`.
