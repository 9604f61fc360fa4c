# A third of the weight without signing state, or banned, stalls the chain

**Found by** the reviews and by independent testers (models). Both cases were documented limits. **Neither is fixed.**

**Symptom.** Two of six validators lose their homes. Every process runs, and nothing becomes final until an operator rebuilds one. After the ban of a third, nothing ever does.

## Why no node can end the first stall by itself

Every quorum includes a validator V without signing state, so the chain resumes only if V signs. Take two executions in which every other validator responds to V:

1. V's last unit is u, and everybody is honest.
2. V has also signed u', and sent it only to its leader H. H is hostile, and responds as it does in the first execution.

V has the same empty disk and receives the same messages in both. If it signs in the first, it signs in the second, and H holds evidence. More than one hostile validator is not needed,
and in a stall each ban removes weight that the quorum lacks. So a node that resumes unaided breaks "never signs twice", and the choice stays with the operator.

The argument holds for every protocol in which a signed vote may reach only a hostile validator while no honest one knows of it. Two other designs were considered:

- A quorum [acknowledges](../decisions/acknowledged-units.md) each sequence number before its unit leaves. That adds an all-to-all exchange to every round. It tells V only that it may have voted, not for what, so V still cannot sign.
- V signs only a vote to abandon the era. The next era must then start from every block that may be final, and the lost units are part of what made them final. It also needs a new kind of checkpoint in every proof.

If the lost weight L exceeds a third, no design helps. A hostile set H of under a third then completes a quorum with L:

1. L and H finalize a block, and a node of L reports it, while the others receive nothing. L then loses its disks, and H denies the block.
2. L loses its disks before that block exists, and H is honest.

Every disk and every later message is equal in both. A protocol that resumes in the second finalizes another block at that height in the first.

## Why no protocol can end the second

Take 2f honest validators and f that have equivocated and are silent. The honest ones cannot tell this from a partition in which they are a side without a quorum, apart from the evidence.
Counting quorums without the banned weight would resume the chain, but such a side holds at most two-thirds of the weight, which must stop finalizing.
Thresholds are shares of the total weight and count banned validators, so with a third banned, a block at 33% promises nothing. Resuming means a new validator set, which is a new genesis.

**Tests.** `TestKnownIssueLostSigningStateOfAThirdStallsTheChain`, `TestKnownIssueBannedThirdStopsTheChain` and `TestKnownIssueWithheldUnitGetsARebuiltValidatorBanned` are expected failures.
