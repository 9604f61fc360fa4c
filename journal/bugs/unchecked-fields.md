# The client passed on fields that it could have checked

**Found by** independent testers (models), with modifying proxies: a false round, proposer or signature, repeated evidence, a proof without its transfer or of
another version, a faucet's replay of an old payment, a false balance and an empty history.

**Cause.** Blocks came without their headers, and the other checks were missing. Balances and histories came from one node.

**Fix.** `Block.header` proves the era, round and proposer. The client verifies transfer signatures in blocks, histories and proofs, and the form of proofs and evidence.
A grant must be above the final height from before the request. Balances and history pages are compared among up to three nodes.

**Tests.** `client/hostile_test.go`.

**Cost.** About 140 bytes per block, one signature check per transfer read, and up to three calls per balance or page. The client reads blocks only from upgraded nodes.

**Remains.** A node that is the only one to respond can falsify a balance or omit history (`TestKnownIssueOnlyNodeCanFalsifyABalance`). A commit has no root of the
current balances or of an account's history, so only a replay of the blocks could expose it. A root per block would change the certified commit and the proof format; it was not attempted.

**Found later** by an independent tester of the clients (a model). The node with the median balance also set the nonce and the height. They must now lie between the others'
or follow from the blocks (`TestMedianBalanceDoesNotDecideTheOtherFields`). A second faucet paid after the first one's shutdown, because every error response counted as a refusal
(`TestSecondFaucetIsCalledOnlyAfterAnErrorThatExcludesAGrant`).

Balances and whole histories are now proved: see [balances-without-a-proof.md](../decisions/balances-without-a-proof.md).
