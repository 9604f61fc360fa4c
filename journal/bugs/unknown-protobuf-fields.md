# gRPC requests could have unknown fields

**Found by** an independent tester of the clients (a model), by reading. The API documents unknown fields as errors, but only JSON requests failed.

**Cause.** `binaryCodec` decoded with `DiscardUnknown`.

**Fix.** It rejects an unknown field at any depth. The client still ignores those of responses.

**Test.** `TestBinaryRequestWithAnUnknownFieldIsRejected`.

**Cost.** A later client that sets a new field needs upgraded nodes. No field of a released version was removed, so earlier clients work.
