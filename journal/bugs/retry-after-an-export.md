# `transfer --nonce` paid twice after an export

**Found by** an independent tester of the clients (a model). A payment ended `unknown` but was applied, the chain was exported, and the advised retry paid again.

**Cause.** The command signed for the new chain id, and ignored the nonce file's record of the old chain.

**Fix.** It sends nothing if another chain's record has the payment without a result, and names the old id. `transfer.js` does the same, and keeps its records of undecided transfers for that (`transfer.test.js`).

**Test.** `TestUnresolvedPaymentOfAnotherChainIsNotSignedAgain`.

**The first fix was incomplete.** An independent tester of payments (a model) paid twice in 3 of 3 runs: `--nonce 0` ended `unknown`, and a final `--nonce 1` deleted its record. A payment with `--nonce` and no result now stays in the nonce file (`TestGivenNonceWithoutAResultSurvivesALaterPayment`). It takes one of the 1,024 entries for consumed nonces.

**Cost.** Such a retry fails, also if the old chain never made the payment.

**Found later** by an independent tester of the clients (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--nonce` paid again after an export, if the first command was killed before it printed `final`, or its record was evicted. | Only stored payments without a result counted. | A payment counts as possibly made on the old chain unless its nonce is unused there, or the file knows another final payment with it. It keeps the ids of the last 1,024. `transfer.js` does the same. | `TestGivenNonceRepeatsNoPaymentOfAnotherChain`, `transfer.test.js` |
| `transfer` printed `refused` for a payment that a concurrent `--nonce` command had resent. | A resend of a lower nonce was not recorded. | It counts as an attempt. | `TestPaymentThatAnotherCommandResentIsNeverRefused` |
| `transfer.js` printed `refused` for an applied payment that was retried with the old chain id. | A permanent refusal ignored earlier attempts. | It is `unknown`. | `transfer.test.js` |

The first attempt sent any nonce that the new chain had consumed. That cannot pay, but its `stale_nonce` permits signing again (`TestPaymentOfAnotherChainIsNeverStale`).

**Cost.** On a new chain, a new payment with `--nonce` may need a new nonce file.

**The fourth variant** was found by an independent tester of payments (a model): after 1,025 payments on the new chain, the retry got `stale_nonce`.
The check was skipped if the new chain's record could have the payment, which holds for any evicted nonce. The exception itself was the cause: with an equal payment
on the new chain, the arguments do not show which one is retried, and the old one got the result of the new one. The check now has no exception, in `transfer.js` either,
and an unreadable file no longer counts as empty (`TestNoRecordOfTheCurrentChainOverridesAnotherChain`, `TestUnreadableNonceFileBlocksAGivenNonce`, `transfer.test.js`).
`TestGivenNonceRepeatsNoPaymentOfAnotherChain` had required that wrong result, and now requires the error.

**Cost.** While one file holds both chains, the retry of a new payment can be blocked too. With a new nonce file it has the same id, so it cannot pay twice.

**Without a record**, an independent tester of the clients (a model) still paid twice: with the key in a read-only directory, and after a first attempt by the second version.
A command that cannot write `KEY.nonces` now records its highest nonce per chain in the user's configuration directory, or sends nothing (`TestPaymentWithoutAWritableNonceFileIsNotRepeatedOnAnotherChain`).

**Cost.** A user who can write neither must pass `--nonce-file`.

The case in which no file has the first attempt has [its own fix](unrecorded-retry-after-an-export.md).
