# Equal payments got each other's results

**Found by** an independent tester of the wallet (a model), in the fix of [outdated-nonces.md](../bugs/outdated-nonces.md).

| How it showed | Cause |
| --- | --- |
| A lying node gave `stale_nonce` to both of two equal payments, and 15,000 arrived instead of 10,000. | The signature in the block was one node's word. |
| A retry turned `unknown` into `applied` for another program's payment. | The deterministic signature counted as one's own on a retry. The exception to that was in one wallet's memory. |
| `--nonce` reported another program's payment after any later command. | The nonce file deleted the signatures below the proved nonce. |
| With nodes of the previous release, 220 payments were reported and 117 arrived. | A wallet stopped checking after its first success. |

**Fix.** One function, `Client.VerifyOrigin`, decides for the wallet and the command, from the transfer and the block alone. It reads the payload
(`with_payload`), checks it against the header and the proved commit, and gives the id to the first valid signature. A payload can hold two, and the
client cannot see which one execution dropped; any fixed rule gives the id exactly one owner.
So `final` means that this payment consumed the nonce, `stale_nonce` has a proof, and the rest is `unknown` on every retry.
The retry flag, the set of ambiguous ids and the shortcut after a first success are gone.

The nonce file keeps the signatures of the last 1,024 payments that were not proved final. Below an evicted one, `--nonce` reports a randomized signature as `unknown`.
No rule of validity, finality or signing changed.

**Rejected.** Proving only after a mismatch of the signature prefix: a lying node echoes the prefix. Taking the word of nodes of the previous release: a
lying node would pose as one. A client now refuses their nonce, so that it fails before it signs.

**Tests.** `TestReportedPaymentsEqualTheReceivedAmount` is a seeded model of two commands and two wallets with one key, behind a node that lags, loses, refuses and lies.
All six seeds failed before. One case each: `TestFalseSignatureDecidesNoPayment`, `TestUndecidablePaymentStaysUnknown`,
`TestRetryAfterALaterPaymentKeepsItsSignature`, `TestRetryOfAnEvictedPaymentIsUnknown`, `TestOneOfTwoSignaturesInABlockOwnsTheID`.

**Cost.** A payment takes one more round trip, and its client downloads the block's payload once. `Client.Submit` does neither. New payments need upgraded nodes.
That cost was too high: see [payload-per-payment.md](../bugs/payload-per-payment.md).

**`--nonce` without a record** reported any equal payment as its own. It now gives `unknown` if the block proves another signature, also on a retry
(`TestGivenNonceWithoutARecordIsUnknownForARandomizedSignature`). So does a true retry from a machine without the nonce file.

**Remains.** Equal payments with deterministic signatures are the same bytes, so no client can tell them apart: a hardware signer, or two `--nonce` commands.
`--nonce` also reports the result of the id below the file's proved nonce, and if no node serves the payload.
See [equal-payments-without-a-proof.md](../bugs/equal-payments-without-a-proof.md) for the later fixes.
