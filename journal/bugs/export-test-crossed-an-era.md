# A test of `export` restored blocks of an earlier era

- **Found by** a CI run on a very slow machine.
- **Symptom.** `TestExportIncludesBlocksThatOnlyTheLogHolds` failed with "the node had finalized height 17, but its accounts and blocks now end at height 0".
- **Cause.** The test was wrong, and the refusal right. It restarted the node, paid, and put back the blocks from before the restart. A restart requests a lease, which ends the era after 16 rounds and 2 s.
  The log then drops the era's payloads, after the store has synced its blocks. No power loss gives the state that the test built.
- **Fix.** The test takes its copy of the blocks after the grant, in an era of 2,048 rounds. It now also asserts that the store lacks the transfer's block.
