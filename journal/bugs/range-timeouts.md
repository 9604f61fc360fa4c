# `history --to` ignored its timeout, and a new stall left the output empty

**Found by** an independent tester of the clients (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `history` with a distant `--to` never ended for an account that kept receiving deposits. | Each page with entries restarted the timeout. | The timeout also runs from the first last page that ends before `--to`. | `TestNewEntriesDoNotExtendTheWaitForTheLastHeight` |
| At the start of a stall, `blocks` and `history` failed without printing what the node held. | The search for the latest height left no time to read that node's height. | That read has its own timeout. | `TestBlocksArePrintedAtTheStartOfAStall` |

**Cost.** If no node responds, both commands fail up to 10 s later.
