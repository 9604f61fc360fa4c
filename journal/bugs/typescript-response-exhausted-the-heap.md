# One response ended the Node.js process

**Found by** an independent test of the clients.

**Symptom.** A `ReadBlocks` response of 8 million blocks in 32 MiB blocked the event loop for 30 s, and Node.js then aborted at its heap limit.

**Cause.** The client limited only bytes, and decoding takes up to 134 bytes of heap per byte. The same held for the messages of a `SubmitBatch` stream, and for the JSON of an error.

**Fix.** `src/response-limits.ts` counts the elements (2^18, as in Go) and fields (2^21) of a whole response before the decoder gets it, and limits JSON to 64 KiB. Unknown fields are dropped.
A plain port of the Go counter would not have sufficed: the JavaScript decoder ignores the wire type of a known field, so a list can hide behind a varint. The counter refuses a false wire type.

**Cost.** One further pass over each response, which skips the contents of strings and bytes, and one copy.

**Tests.** The last three of `typescript/test/lying-nodes.test.ts`.
