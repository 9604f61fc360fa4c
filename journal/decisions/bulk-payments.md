# Paying a CSV file, and load tests of a running network

## Problem

One `transfer` process per payment made a payroll of 50,000 rows take about 8 hours. A batch must also survive a crash without paying a row twice,
and a transfer's random payment id means that the chain cannot recognize a repeated row.

## Storing the transfers

| Option | Syncs for 50,000 rows | Why not |
| --- | --- | --- |
| One payment file per row | 100,000 | Not built: minutes on a disk, and 50,000 files |
| Payment ids derived from the rows, without a file | 0 | The id covers the expiry, so a rerun with a later expiry is another transfer |
| A log with a checksum per batch | 25 | It cannot tell a torn last batch, which was never sent, from a damaged or truncated one, which was |
| **A log whose header counts the committed records** | 53 | |

A commit syncs the records and then the header. Bytes after the count are ignored, and any fault before it is an error. A test replays every state that a power loss can leave.
Final results join the next commit, so that a later rerun needs no archive. An older copy of the journal remains undetectable.

The journal is beside `--out`, not beside the CSV file: the same file can be paid again next month, and its directory may be read-only. It is bound to a hash of the parsed rows, so saving the file in another encoding is no change.
A row that is not final is `unknown` even before it is signed. `unsent` would become false when a later run is killed before it rewrites the results.

A rerun resolves the stored transfers before it checks the funds. Until then, the balance may or may not include them.

## Checking recipients

A hex recipient, and one of an amount below the minimum balance, must have an account. The first version called `GetAccount` for each address, which proves a fresh state at three nodes.
I had guessed that the read index would limit it, but the nodes' CPU budget for queries did. Single runs, with the devnet and the client on 4 shared cores and a load average of 75:

| Look-up | Rows per second, payments included |
| --- | --- |
| `GetAccount` | 270 |
| One proof of any height, spread over 5 nodes (`HasAccount`); accounts are never closed | 1,400 |
| No proof | 7,900 |

Small amounts use no proof, because a false response costs one fee. Hex keeps its proof, because a false response could lose the amount.

I then guessed that the cost per call was the limit, and added `FindAccounts` for 256 addresses. Alone it gained nothing: 10,000 recipients took 7.5 to 10 s on 2 cores.
A profile showed that each proof read and hashed two whole chunks of the snapshot. With a cache of their subtree hashes, the same file takes 1.0 to 1.1 s. Large ledgers, whose chunks share fewer recipients, were not timed.

## Memory

One million rows took 648 MiB. Ed25519 is deterministic, so the journal now omits signatures, and a rerun signs the same fields again. With that, no reason per row and a collector target of 40%, it takes 329 MiB.

## The load command

Sending from the key alone would measure one sender's queue and one cached public key. So the key funds derived accounts, which later runs reuse. Each run funds its own transfers in full and refunds the rest,
so concurrent runs with one key cannot starve each other, as they could if a run only topped up the balances.

A refund includes earlier funds only if they are proved. An inflated balance would make the whole refund fail.

It shares the Zipf sampler, the arrival times and the percentiles with the testbed. The testbed's sending loop stays separate: it depends on scenarios, genesis accounts, invalid transfers and records for the checker.
