# `transfer --nonce` paid twice after an export

**Found by** an independent tester of the clients (a model). A payment ended `unknown` but was applied, the chain was exported, and the advised retry paid again.

**Cause.** The command signed for the new chain id, and ignored the nonce file's record of the old chain.

**Fix.** It sends nothing if another chain's record has the payment without a result, and names the old id. `transfer.js` does the same, and keeps its records of undecided transfers for that (`transfer.test.js`).

**Test.** `TestUnresolvedPaymentOfAnotherChainIsNotSignedAgain`.

**The first fix was incomplete.** An independent tester of payments (a model) paid twice in 3 of 3 runs: `--nonce 0` ended `unknown`, and a final `--nonce 1` deleted its record. A payment with `--nonce` and no result now stays in the nonce file (`TestGivenNonceWithoutAResultSurvivesALaterPayment`). It takes one of the 1,024 entries for consumed nonces.

**Cost.** Such a retry fails, also if the old chain never made the payment.
