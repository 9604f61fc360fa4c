# Lost and damaged blocks

The block store's first invariant was "everything here can be fetched again from peers, so damage costs only time". An independent check of c0ae835 showed
four consequences of that being false:

| input | result |
| --- | --- |
| Two of four validators lose `data/blocks` while the chain stands at a snapshot height | Both waited for a later block to learn their era. That block needed their votes. |
| Three of four lose `data/blocks` while the fourth lags | Their logs held the only payloads, and replay discarded them. |
| An archive restores a snapshot | It denied the blocks below its gap, without a warning. |
| An archive starts after its network has ended | It answered nothing. |

Listing every place that deleted or ignored data found five more of the kind:

- A lost ledger deleted every block above the first gap, on an archive too.
- A bad file header deleted the whole segment, and one bit in the active segment cut off all later blocks.
- A validator just short of a checkpoint fetched the era's last blocks from peers, although its own log held them.
- The client accepted only the latest certified snapshot, which the nodes that lost their ledgers no longer served.
- Commits were read without their checksum, and passed to clients that skip proofs.

## Learning the era

| option | verdict |
| --- | --- |
| Store the era with the ledger's state | Rejected, not built: a format change, and old files would still lack it. |
| Fetch the block at the ledger's height | Rejected, not built: every peer may have lost it. |
| Do not find out: start the core in the era of the latest checkpoint, from the log if need be | Chosen. |

If the guess is too low, the core never finds its last executed block and so votes for nothing, and any peer tells it of the later era. The wait had protected nothing.

## Keeping blocks

| option | verdict |
| --- | --- |
| Stop, and tell the operator which file to remove | Kept only for read errors and foreign files. One bit costs 32 MiB, and a stopped network needs a person at each validator. |
| Move blocks that do not connect to another directory | Rejected, not built: nothing would use them again. |
| Segments at any heights, with the last commit as a cursor | Chosen. Executing a stored block only moves the cursor. |

A read that fails its checksum splits the file around the damage, on the reader's goroutine. Damage thereby becomes a gap, which archives could already fill, and copied
files may overlap. In `TestChangedBitCostsAtMostOneBlock`, a bit at every third offset of four files costs at most one block, in a running or a restarted store.

A damaged ledger writes wrong outcomes under valid checksums, so "remove the ledger" used to end in a second error at replay. Now a stored certificate decides:
if one covers the block, the ledger is wrong; if none does, the stored results are replaced.

Serving an ended network needed one thing that we had not foreseen. The store kept one certificate per 32 blocks, so the last payments, and all ten blocks of a young
archive before its gap, had no proof after a restart. Storing every certificate would double an archive. The latest one now overwrites one small file, and is appended before a restore.

## Account history

`bulrush history` on the busiest payee of 100 accounts, beside `blocks --details` over 207,000 transfers. The archive and four validators ran at 3,000 transfers/s on a loaded machine.

| version | blocks, entries/s | history, entries/s |
| --- | --- | --- |
| c0ae835 | 68,000; 71,000; 74,000 | failed on the rate limit twice; 4,200 |
| now | 66,000; 73,000; 68,000 | 36,000; 46,000; 38,000 |

Four changes were measured only together: 64 entries count as one request, each block's Merkle tree is built once instead of one look-up per entry, pages have 1,000 entries instead of
100, and the command requests a page while it prints the last. The first removes the cap of 5,000 a second. The history of that account now takes 40% of the time of a scan of all blocks.
An entry remains dearer than in a block, since it carries a Merkle path and the node decodes about five transfers for each.

## Archives as sources

| option | verdict |
| --- | --- |
| The peer protocol | Rejected, not built: observers neither listen nor have registered keys. |
| Through a validator | Rejected, not built: two archives with four peers each rarely share one, and the validator would pay. |
| The client API, with the same checks as for validators | Chosen. Archives expose it already. `ReadBlocks` could not serve, because it omits dropped entries and block headers. |

## Left open

If every node loses the blocks between its ledger's height and the era's start, they are gone. The status names the first, and an archive's files repair it.
Nothing scrubs sealed segments in the background.
