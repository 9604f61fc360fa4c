package finality

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// maxClaimDepth limits the blocks that ListClaims examines.
const maxClaimDepth = 2 * chain.MaxLevelCount

// ListClaims returns the summits in the base of proposal that its confirmations can raise to the
// network threshold, without commit hashes. The blocks descend from the majority block and the level
// counts ascend. The result depends only on the downset of proposal, so honest attestations match.
//
// Every validator that is faulty in the DAG must be faulty in the proposal.
func (d *Detector) ListClaims(proposal *dag.Unit) (claims chain.Attestation) {
	entries := d.graph.GetBase(proposal).GetEntries()
	d.builder.limits = entries
	defer func() { d.builder.limits = nil }()

	bottom, levelCount := make(level, len(entries)), 0
	block := proposal.Panorama.Majority
	// The same confirmations form a certificate for the proposal's finalized block.
	for depth := 0; depth < maxClaimDepth && block.Height > proposal.Finalized.Height; depth++ {
		if d.graph.Validators.IsQuorum(d.fillLevelZero(bottom, entries, block)) {
			claim := d.findDeepestClaim(bottom)
			if claim.LevelCount > levelCount {
				claim.BlockID, levelCount = block.ID, claim.LevelCount
				claims = append(claims, claim)
			}
		}
		block = block.Parent
	}
	return claims
}

// fillLevelZero sets bottom to level 0 of block among the units up to entries, and returns its weight.
func (d *Detector) fillLevelZero(bottom level, entries []dag.Entry, block *dag.Block) (weight chain.Weight) {
	for index, entry := range entries {
		bottom[index] = excluded
		if !entry.IsCorrect() {
			continue
		}
		units := d.graph.GetChain(chain.ValidatorIndex(index))
		for ; entry > 0 && units[entry-1].Vote.Supports(block); entry-- {
			bottom[index] = int64(entry)
		}
		if bottom[index] != excluded {
			weight += d.graph.Validators.Weights[index]
		}
	}
	return weight
}

// findDeepestClaim returns the claim on level 0 bottom that needs the lowest weight of confirmations.
func (d *Detector) findDeepestClaim(bottom level) chain.Claim {
	quorums := &d.quorums[chain.NetworkThreshold]
	reached := d.builder.countLevels(bottom, quorums[chain.MaxLevelCount], chain.MaxLevelCount-1)
	for levelCount := reached + 1; levelCount > 1; levelCount-- {
		quorum := quorums[levelCount]
		if quorum < quorums[levelCount-1] && d.builder.countLevels(bottom, quorum, levelCount-1) == levelCount-1 {
			return chain.Claim{LevelCount: levelCount, Quorum: quorum, Members: encodeSenders(d.builder.current)}
		}
	}
	return chain.Claim{LevelCount: 1, Quorum: d.graph.Validators.TotalWeight, Members: encodeSenders(bottom)}
}

// encodeSenders returns the value of chain.Claim.Members for the senders of top.
func encodeSenders(top level) []byte {
	members := make([]byte, (len(top)+7)/8)
	for index, start := range top {
		if start != excluded {
			members[index/8] |= 1 << (index % 8)
		}
	}
	return members
}
