# A layered bomb cost some nodes twice as much as others

**Found by** a reviewer of replaced tests (a model). The worst node fetched 5 to 10 pages of 210 KB from the bomb's builder, so the comparison of two bomb sizes within 10% had been dropped.

**Cause.** A page that exposes an equivocator is not charged to its sender, because new evidence can make an honest page useless. Most pages of the bomb expose one.
So a node fetched a page whenever it drew the builder.

**Fix.** An honest node holds one chain of each validator without a proof. A response with two conflicting units without one is therefore the sender's fault:
it is disconnected, and gets no further request in that era. No rule of validity changes.

**Wrong guess.** That alone left one or two pages, at random. A node could send the general request and the one for a peer's own units at once, although the peer stores only one.
The second now waits for the response, for at most a request timeout.

**Test.** `TestLayeredBombCostDoesNotDependOnItsSize` compares the worst node within 10% for each of four seeds, and allows one page. The builder serves 37,000 forks instead of 135,000.

**Cost.** That wait. In 2,000 simulated runs, the times to resume did not change.
