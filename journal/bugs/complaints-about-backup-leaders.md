# Two faulty blocks suspended all backup leaders of a round

**Found by** a tester of consensus (a model), by reading. With 8 of 48 simulated validators patched to complain, 13 honest ones were suspended at once.

**Cause.** The fourth-last round of an era is judged by four blocks, so two decide. A block could complain of all 16 ranks, and each leader without a block got the 6 strikes of a missed turn.

**Fix.** A leader that ranks behind the proposer of a round's block had no turn. Proposers omit such complaints, and validators do not confirm a block with one,
nor with more than two about a round without a block. The same run now suspends no honest validator. This only selects proposals, so validity and the safety argument are unchanged.

**Rejected.** Changing the scoreboard needs a new rules version, whose blocks earlier nodes and clients refuse.

**Test.** `TestProposalThatComplainsOfLeadersWithoutATurnIsNotConfirmed`.

**Cost.** After a round whose confirmed proposal was orphaned, a block of an earlier version can exceed the limit and lose its turn. The limit protects only once two-thirds of the weight apply it.
Two faulty blocks can still give strikes to the leaders that had a turn, and to two of a round without a block.
