# One node made a valid transfer end as `invalid_signature`

**Found by** an independent tester of the clients (a model). A mock refused each transfer with `invalid_signature` and forwarded it. 17 of 48 payments ended with that reason, and all were applied.

**Cause.** The client found the signature valid and avoided the node, but kept the node's reason for the result.

**Fix.** The reason becomes `invalid_proof`, which is retryable. The client also checks its own signature before it reports `stale_nonce`,
which would invite a second payment for a transfer of an earlier chain.

A tester of the API (a model) found that a node could send `refused: invalid_proof` itself, which ended a transfer that another node had accepted as `refused`.
The first fix had widened that path. A refusal now never ends such a submission, and reasons that only a client reports are invalid in a response
(`TestRefusalWithAClientsReasonCannotHideAnAcceptance`).

**Tests.** `TestDisprovedRefusalIsNotPassedOn`, `TestTransferOfAnotherChainIsNeverStale`. `TestPinnedGenesisOverridesTheNode` expected the disproved
reason from a node of another chain, and now expects `invalid_proof`. **Cost.** One signature check per `stale_nonce`.
