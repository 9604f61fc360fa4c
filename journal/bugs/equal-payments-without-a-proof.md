# Equal payments were still both reported as applied

**Found by** independent testers of the clients (models), in the fixes of [payment-attribution.md](../decisions/payment-attribution.md) and [payload-per-payment.md](payload-per-payment.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Lying nodes hid a second wallet in a block of over 8 transfers. | A signature prefix without a proof replaced the payload. | Every final payment is checked against the payload. | `TestLyingNodeCannotHideASecondWalletInALargeBlock`, `TestColludingNodesCannotConfirmAFalsePrefix` |
| `--nonce` reported the equal payment of another nonce file. | Its signature was deterministic. | It is randomized and recorded. | `TestGivenNonceWithoutARecordReportsNoEqualPayment` |
| The same with its own file, after any later payment, or if no node proved the signature. | Below the file's proved nonce, the id's result counted. | The file keeps the ranges of nonces that its own payments consumed. Any other nonce needs its signature in the block. | `TestRefusedGivenNonceStaysUnknownAfterALaterPayment`, `TestGivenNonceIsUnknownWithoutAProofOfItsSignature` |
| `transfer.js` reported another process's payment. | Node.js signs deterministically. | The example signs with its own curve arithmetic, records the signature and compares it with the block's. | `transfer.test.js` |
| `transfer.js` paid again after an export. | A `stale_nonce` deleted the records of all payments with that nonce. | A run deletes only its own record. | `transfer.test.js` |
| A hardware signer repeated a payment behind lagging nodes, or beside another wallet. | Equal payments are the same bytes. | The wallet first consumes a nonce with a marker, whose id is random. It owns the nonces that its transfers consumed from there on without a gap. | `client/marker_test.go` |

Two wallets cannot own one nonce: the later marker would lie in the other's run, and only one wallet has its id.

A retry from another machine must not make the first attempt `stale_nonce`, which permits paying again. The deterministic signature used to say "possibly a retry".
A first byte of 0 now does, and other randomized signatures avoid that byte. No rule of validity, finality or validator signing changed.

**Cost.**

- One payload per client and block. With 200 clients and 3,000 payments a second on a busy machine, all payments were applied. The median latency stayed at 0.11 s
  with four listed nodes, and rose from 0.10 to 0.34 s with one. The collapse in [payload-per-payment.md](payload-per-payment.md) did not recur.
- A hardware signer signs one more transfer per wallet, and its first payment waits for it.
- A retry without its record is `unknown`, also of a payment that an earlier version had proved final.

**Wrong guesses.** A salt per nonce file would need no records, but a copied file would repeat signatures. A result above the final height from before
the signing proves nothing if all nodes lag. The first `transfer.js` read `signature_prefix` from the result, where only its mock had it; a run on a devnet showed that.

## Stored transfers of a hardware signer

Wallet A signs nonces `n` and `n + 1`, stores them and stops. Wallet B takes `n` with its marker and makes A's second payment at `n + 1`. A's successor reported that as its own, also on a devnet.
If it passes both transfers to its wallet, as documented, the result of `n` proves B's marker. A stored transfer now waits for the results of the lower ones that the wallet has, and is `unknown` above such a marker
(`TestStoredTransferAboveAnotherWalletsMarkerIsUnknown`, `TestStoredTransferAboveAReplacedOneIsFinal`). Cost: it is also `unknown` if B made no equal payment, or if the marker was a later one of A.

**Remains.** The successor passes only `n + 1`, or passes it first (`TestKnownIssueRetryAfterARestartOfAnExternalSignerReportsAnEqualPayment`). In a second execution, A sent `n + 1` after a marker of its own at `n`.
The new wallet gets the same bytes and sees the same chain in both, so it gives both one result. Each way out breaks a documented use by a single program:

| Change | What it breaks |
| --- | --- |
| Report `unknown` in both. | No payment is ever confirmed after a crash. |
| Require the marker to be stored with the transfer. | The same, for every program that stores a `Transfer`. Its fields and signature have no spare bit. |
| Let a marker reserve `k` nonces, which the next wallet first consumes. | `Sign` blocks after `k` unsent transfers, and each start takes `k` signatures. Without a bound, B cannot know which nonces A has signed. |

A program that signs deterministically without a marker cannot be detected either: with or without it, the chain has the same bytes.
