# Validators that each lacked another block stalled

**Found by** an independent tester who followed leads from the code (a model).

**Symptom.** Each of four validators had one damaged block. All stayed in `catching_up` and said that nobody had it.

**Cause.** A node requested only blocks that a certificate proves, and no peer had every commit up to one.

**Fix.** After two failed polls, a node that holds later blocks fetches the missing ones downward from them, from any peers. Its own hash chain proves them.

**Test.** `TestOwnLaterBlocksProveABlockThatNoPeerCanLinkToACertificate`.
