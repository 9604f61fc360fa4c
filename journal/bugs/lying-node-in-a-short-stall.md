# One lying node decided reads in a stall of 3 s

**Found by** an independent tester (a model), in the fix of [stale-and-lying-readers.md](stale-and-lying-readers.md).

A lying node answered `wait_for_new_blocks` at once, and the query ended while the honest nodes were waiting.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `account` printed 999,999,999 although two nodes agreed on 5,000. | A proved height counted as a proof of the balance. | The state of a single current node must follow from another node's state and the proved blocks. | `TestProvedHeightDoesNotProveABalance` |
| `blocks` ended at height 1 with exit status 0. | A node's height was read only after its wait. | It is read before the wait too. | `TestHeightOfAWaitingNodeCounts` |

The first attempt failed `TestOneNodeCannotFalsifyABalance`. A node that reports new blocks and the height 0 contradicts itself, and is now ignored.

**Cost.** `GetFinalHeight` takes one more round trip. `account` fails if only one node is current and the others report another state, over 256 blocks earlier.

**Remains.** Of two equal states, the lower height is reported, and can be false. Only the blocks between the heights can show that, and the liar chooses their number. No fix was attempted.

What remained is fixed in [balances-without-a-proof.md](../decisions/balances-without-a-proof.md).
