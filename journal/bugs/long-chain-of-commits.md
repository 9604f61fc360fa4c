# One long catch-up response left an archive without proofs

**Found by** an independent test of the peer protocol. A faulty validator answered one poll with 13,500 valid commits and one certificate. The archive then had no proof for the first 5,300 of those blocks.

**Cause.** A node stores only the certificate that ends a chain of commits. It accepted 16,384 commits, but a proof reaches 8,192 blocks.

**Fix.** A chain with over 3,072 new commits counts as a missing response, so the poll goes to another peer. A correct peer sends about 1,024, or up to twice that if it has fetched those blocks itself.
After 24 failed polls the node takes the long chain. A strict limit would stop a node for good whose only upstream lacks those certificates, and for that reason there is no penalty either.

**Cost.** A node whose peers all lack the certificates waits some seconds per such chain, or restores a snapshot unless it is an archive. An archive that is affected already does not fetch the missing certificates.

**Test.** `TestLongChainOfCommitsIsTakenOnlyIfNoPeerHasAShorterOne`.
