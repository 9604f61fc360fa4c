# A healthy node denied a transfer of one of its latest blocks

**Found by** three independent testers (models). Without any fault, a resend or look-up sometimes gave `nonce_pruned`, `not_found` or `catching_up`.

**Cause.** The ledger and the pool reach a height before the block store does. In between, the wait for the index covered no stored block, so it
returned at once, and the search counted as complete or as hopeless.

**Fix.** Both searches first wait until the store has the executed height, and then until the index has the last stored block.

**Test.** `TestBlockThatIsExecutedButNotStoredGivesNoNegativeResult` holds a node between the two steps. Its first version depended on the indexer's
speed, because the index's error took precedence over that of the wait.
