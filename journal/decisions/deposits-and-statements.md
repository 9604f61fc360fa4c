# Deposit streams, statements and the TypeScript package

## Deposits

**Problem.** A deposit service had to download every transfer of the network, or poll the history of each address.

| option | result |
| --- | --- |
| Filter in one node, with a Merkle path per deposit | Not built. A node could omit a deposit, and the stored position would pass it for good. |
| Prove each address's entry count with each page | Not built. It proves completeness, but takes up to 8 KB per address and page, and 17 ms for an unused one at 10 million accounts: minutes for 10,000 addresses. |
| Merge the pages of whichever nodes respond within 2 s, as fresh reads do | Rejected. A wrong fresh read passes, but an omitted deposit is lost, and it would take only slow honest nodes. |
| **Merge the pages of three nodes, or of most that hold the blocks, and otherwise wait** | One honest node among them suffices, and a statement audits the result. |

A page ends at the lowest position that its nodes reached, so a node's claim of a far position needs no proof. The nodes are drawn anew for each page, or one could hold the stream back with short pages.
A node that reports the blocks as pruned leaves the count, so one archive among pruned validators still serves old deposits, and is then trusted for completeness.

The price: validators have no account index, so they decode every block of the range, within their budget for readers. Ten deposits among 150,000 transfers took 0.4 to 4.4 s.

**What failed.** The documented 10,000 addresses were refused by the codec's limit of 4,112 elements, which no test had reached. A timing run found it.
The same codec did not count the strings of a JSON list at all.

### The merge was not enough

With 40 of 300 listed nodes hostile, all three are hostile for one page in 450, so a busy stream could lose a deposit within a minute. One listed node could omit anything.
Each request also carried all addresses: 650 KB to each of three nodes for 10,000, which exceeds the blocks of a second at 3,000/s.

| option | result |
| --- | --- |
| Counts for every set | Not built, for the cost above. At 256 addresses the histories took 5.2 s where all blocks took 0.7 s, because the archive decodes a block once per address. |
| Deliver at once, and audit the counts later | Not built. The stored position has passed the deposit by then, and a restart forgets what is unaudited. |
| A count per address in the stored position | Not built. It needs no archive, but a changed set has no starting counts. |
| A hash of the recipients' prefixes in each commit | Not built. A block's witness would be 4 bytes per transfer instead of 226, for any set. It changes the commit, so it is the next step if large sets matter at high rates. |
| **Histories for up to 100 addresses, and otherwise whole blocks** | Both are proofs, so a node that denies being an archive costs only bytes. One honest node suffices. |

A state costs about 8 KB, so 100 addresses per second cost what the blocks do at 3,000/s. Pages are paced accordingly, and an unchecked `ReadDeposits` call waits for the next deposit.
The price: a large set, or one without an archive, now downloads the network's traffic. `SkipCompleteness` keeps the node's filter for trusted nodes, without the merge.

Past deposits among 150,000 transfers, with a devnet and the client on two cores of a busy machine, one run each:

| addresses | Go, merged | Go, proved | Node.js, merged | Node.js, proved |
| --- | --- | --- | --- | --- |
| 1 | 0.2 s; 4.4 s in an earlier run | 0.06 s | 8.4 s | 0.2 s |
| 50 | 0.3 s | 1.3 s | | 2.6 s |
| 10,000, with all 150,000 | 10.7 s | 0.7 s | 50 s in an earlier run | 5.7 s |

Blocks are quicker for a large set because they need 3 hashes per transfer, where paths need 12, and one node instead of three. Only the deposits' signatures are checked.

## Statements

A statement is a balance proof with a second cutoff, so one verifier serves both. The file states its balances for human readers, and each is checked.
It holds all entries between the enclosing provable states, because only their counts show completeness. At first each entry had its whole path, and the file was parsed five times. For 150,000 entries, one run each:

| change | file | `statement --out` | `verify` |
| --- | --- | --- | --- |
| before | 198 MB | 7.4 s, 1,156 MiB | 17.8 s, 1,418 MiB |
| a scanner instead of the tokenizer for repeated field names | | | 9.7 s, 1,160 MiB |
| a path omits the end that it shares with the previous one; no indentation | 77 MB | 6.1 s, 720 MiB | 5.3 s, 486 MiB |
| entries are encoded and decoded one by one, and the header is read without them | | 5.5 s, 484 MiB | 4.1 s, 322 MiB |

Our guess that signatures or certificates took the time was wrong: a file has no transfer signatures, and JSON took three quarters. A multiproof would save the last two hashes per entry, but needs a second verifier.
In Node.js the smaller file and a cache of the last inner node per depth took `verify` from 25 to 12 s. A sparse statement still needs one certificate per block with an entry.

## The TypeScript package

- Web Crypto verifies first, and `@noble/curves` applies ZIP-215 only to what that rejects.
- No BLAKE3 library that it uses exposes inner nodes, so account proofs have their own compression function of 50 lines.
- API types are generated at each build and not committed, so they cannot be outdated.
- It sends `SubmitBatch` calls, because browsers cannot stream requests over HTTP/1.1, and at most three per node, because they have six connections.
- A test found that a payment just after a fee change was signed with the old fee and expired. The certificate of an epoch's last block announces the next epoch, so the client now fetches that transition.
- It checks each deposit once, not once per node. 151,000 deposits then took 50 s; before, the run was stopped after 53 s.

## A shorter Go client

| change | lines |
| --- | --- |
| One query loop for first responses, collections and searches | 409 became 272 |
| Block time shows that a stream lags, in place of a probe | 48 became 7 |
| Status, peers, validators, commits, parameters and positions are defined once, in `types`, for node and client | 250 left `client`; the node's copies are gone |
| Linear probes for a distant proof, since the descent takes 32 times as many requests | about 30 |

Validator changes, deposits and statements added about 700 lines meanwhile, so the package is about as long as before.
[client-size.md](client-size.md) continues this.
