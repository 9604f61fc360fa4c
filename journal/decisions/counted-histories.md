# Two counts prove a history

**Problem.** No commit covered the set of an account's transfers. A page from the only archive could omit an entry, and the one full check read every block. The client compared up to three archives' pages and patched their differences with blocks, which took about 500 lines and was still no proof.

| option | result |
| --- | --- |
| Put each entry's number in the sender's and the recipient's history into the outcome leaf. Each page then proves itself. | Not built. It changes every result and proof, and a node would have to store two numbers per transfer to rebuild a tree. |
| Yield each entry once its path is checked, and check the count at the end. | Not built. After an omission, a second archive would have to insert an entry before those that the caller already has. |
| Check all entries between two provable states, and only then yield them. | Chosen. One honest archive suffices, and nothing is retracted. |

The price is that a range costs the entries between its enclosing states, which an archive keeps a day apart. The client splits at such a state above 65,536 entries, and keeps the last verified segment of each address, so that pages and pollers download each entry once.

A segment comes from one URL. With pages from several, a wrong count would not show which node lied. Further archives join after 2 s plus 100 µs per entry, so one that sends slowly cannot hold the reader.

**Measured** with `history --genesis --json` on a devnet of 4 validators and an archive, after 2.2 million transfers. Nodes and client shared 3 cores of a busy host, and used the IFMA verifier. The two versions ran alternately.

| entries of the account | 2bb55a1 | now |
| --- | --- | --- |
| 1 | 19.0, 20.0, 17.3 s | 0.024, 0.021, 0.022 s; 0.05 s in five further runs without a pause between them |
| 50,000, in 1,484 blocks | 21.6, 19.8, 19.8 s | 3.2, 2.8, 3.0 s |
| 3, after an upgrade of the first devnet | | 20.4 s, for the old blocks |

In the second row the client used 1.6 s of CPU time. The archive decodes each block that has an entry, here all 2.2 million transfers, because it stores no Merkle trees.

**What did not help by itself.** With counts but the old wait for two new blocks, one entry still took 0.8 s on an idle chain. The figure above needs the read index alone.

**`--skip-blocks`.** It compared totals with the nonce and the genesis balance, and missed some omissions. Keeping it for old blocks would have kept a wrong answer and the download of the genesis accounts, so it now has no effect.

**A gap in an archive** no longer ends a history: the client skips it, and the count shows whether it hid an entry.
