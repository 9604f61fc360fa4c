package finality

import (
	"encoding/binary"
	"slices"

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
	d.builder.readNewUnits()
	var bottom level
	base, block, levelCount := d.graph.GetBase(proposal), proposal.Panorama.Majority, 0
	// The same confirmations form a certificate for the proposal's finalized block.
	for depth := 0; depth < maxClaimDepth && block.Height > proposal.Finalized.Height; depth++ {
		bottom = d.builder.restrictToBase(bottom[:0], base, block)
		d.builder.setLevel(bottom)
		if d.graph.Validators.IsQuorum(d.builder.planes.sumWeight(d.builder.senders)) {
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

// restrictToBase limits the search to the units that base covers. It appends level 0 of block among
// them to bottom, and sets latestColumns for its senders.
func (b *levelBuilder) restrictToBase(bottom level, base *dag.Panorama, block *dag.Block) level {
	count := len(b.weights)
	// The loop goes down the chains. A validator is visited from its latest unit on, and dissenting
	// from its last vote against block on.
	visited, dissenting := newBitmap(count), slices.Clone(b.votes.equivocators)
	b.latestColumns = b.latestColumns[:0]
	groups := b.citations.getCitedSlots(base)
	// No unit before the proposal of block supports it.
	for distance := range base.MaxSlot + 1 - chain.NewSlot(block.Header.Round, chain.PhaseProposal) {
		slot := base.MaxSlot - distance
		for _, units := range b.votes.columnsBySlot[slot] {
			b.members.setIntersection(units.creators, groups.getCitedFrom(slot))
			if !units.vote.Supports(block) {
				dissenting.addAll(b.members)
			}
			b.members.removeAll(dissenting)
			if b.members.isEmpty() {
				continue
			}
			for _, later := range bottom {
				later.senders.removeAll(b.members)
			}
			bottom.openCohort(slot, count).addAll(b.members)
			b.members.removeAll(visited)
			if !b.members.isEmpty() {
				visited.addAll(b.members)
				b.latestColumns = append(b.latestColumns, column{units.panorama, units.vote, slices.Clone(b.members)})
			}
		}
		bottom = slices.DeleteFunc(bottom, func(first cohort) bool { return first.senders.isEmpty() })
	}
	return bottom
}

// findDeepestClaim returns the claim on level 0 bottom that needs the lowest weight of confirmations.
func (d *Detector) findDeepestClaim(bottom level) chain.Claim {
	quorums := &d.quorums[chain.NetworkThreshold]
	reached := d.builder.countLevels(bottom, quorums[chain.MaxLevelCount], chain.MaxLevelCount-1)
	for levelCount := reached + 1; levelCount > 1; levelCount-- {
		quorum := quorums[levelCount]
		if quorum < quorums[levelCount-1] && d.builder.countLevels(bottom, quorum, levelCount-1) == levelCount-1 {
			return chain.Claim{LevelCount: levelCount, Quorum: quorum, Members: d.builder.encodeSenders()}
		}
	}
	d.builder.setLevel(bottom)
	return chain.Claim{LevelCount: 1, Quorum: d.graph.Validators.TotalWeight, Members: d.builder.encodeSenders()}
}

// encodeSenders returns the value of chain.Claim.Members for the senders of the current level.
func (b *levelBuilder) encodeSenders() []byte {
	members := make([]byte, 0, 8*len(b.senders))
	for _, word := range b.senders {
		members = binary.LittleEndian.AppendUint64(members, word)
	}
	return members[:(len(b.weights)+7)/8]
}
