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

## Statements

A statement is a balance proof with a second cutoff, so one verifier serves both. The file states its balances for human readers, and each is checked.
It holds all entries between the enclosing provable states, because only their counts show completeness. Each entry has its own path: 1.3 KB, and 0.1 ms to verify, in a file that is parsed five times.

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
