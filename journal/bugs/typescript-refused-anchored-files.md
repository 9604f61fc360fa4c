# The TypeScript verifier refused files that Go writes

**Found by** the review of [epoch summaries](../decisions/epoch-summaries.md). `verifyProofFile` refused every proof file that starts at an anchor.

**Cause.** It took no anchor, and such a file has no other root of trust.

**Fix.** It takes the anchor's text, and applies the rules of `bulrush verify --anchor`. Its `encodeVarint` now handles weights above 2^32, which a summary can have.

**Tests.** `TestAnchorVectorsAreAcceptedAndRefused` and `shared.test.ts` check every file of `anchors.json` with each of eight anchors.

**What remains.** A TypeScript `Client` still starts at the genesis.
