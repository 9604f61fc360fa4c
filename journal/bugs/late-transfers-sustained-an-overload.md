# Late transfers sustained an overload

**Found by** runs at full size and an independent test of the limits. After a burst, a network stayed at or under its ordinary load for as long as clients retried, and 55% of a validator's time went to `rebuildSeal`.
At 15,000/s, one client that resent 900 expired transfers delayed its own new payments by up to 19 s, and some expired.

**Cause.** A node kept 6 s of seals. Any older one was rebuilt from 60 s of blocks, for each request, at each node, and inside the receive loop of the submitting stream. A key without an account could request that.
A resend or a look-up of a final transfer had the same mistake on a smaller scale: it decoded the whole block and rebuilt its tree, in 4.6 ms for 8,192 transfers.

**Fix** ([options and costs](../decisions/stored-seals.md)).

- Execution stores each seal, and the outcome tree of each block of at least 128 transfers, in chunks. A result reads one chunk.
- `Submit` reads no block and no index. A goroutine per connection settles late transfers on the CPU budget of queries. Those that wait for a rebuild or for the index move to a second one.
- A transfer whose sender has no account is `expired` without a search, and a key below the stored blocks is `pruned` without a read.
- A seal that is not stored is rebuilt with its neighbors by one throttled goroutine, and then stored. `GetExpiryProofs` is anonymous, so anybody can start that, but only once per seal and [within its budget](anonymous-calls-rebuilt-all-seals.md).

**Tests.** `TestLateTransfersReadNoBlock`, `TestRebuildOfASealDelaysNoOtherTransfer`, `TestCostOfAProofIsIndependentOfTheWindowAndTheRate`, `TestSealIsRebuiltOnlyOnce`, `TestPrunedKeyReadsNoBlock`, and those of package `chunkstore`.
`TestTransferOfAMissingBlockIsNeverCalledExpired` expected `pruned` for a transfer that no block had ordered. The stored seal now proves its expiry, so the test requires that, and repeats its earlier assertions without the seal.
`TestProofsFromMemoryAndFromBlocksAreValid` lost its assertion on the removed cache, and also covers stored seals.

**What remains.** `GetProof` returns the transfer itself, so it still decodes one block. The client's queue had [a fault of its own](backlog-expired-in-the-client.md).
