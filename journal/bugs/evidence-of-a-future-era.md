# Evidence of a future era accused the next key of its index

**Found by** an independent test with faulty peers, and a review. An equivocator named era 2^40 in its headers and was replaced. Nodes that later executed the old block blocked the new key,
a standby of that key halted as banned, and `bulrush evidence` failed everywhere.

**Cause.** The accused key was derived from the era at each use, and a future era always gives the latest key. Only one of five uses verified the signatures again.

**Fix.** A record that a replica holds is bound to the key that verified it (`BindSigner`), and applies in no epoch that would accuse another. Records from blocks, logs and retired cores are verified first.
So a home that has logged a false accusation drops it at its next start. A rule against future eras would not have sufficed, because blocks of version 2 can hold such records.

**Tests.** `TestEvidenceOfAFutureEraDoesNotAccuseTheNextKeyOfItsIndex`, `TestLoggedEvidenceThatAnotherKeySignedAccusesNobody`.

**Cost.** Two signature checks per record at a start.
