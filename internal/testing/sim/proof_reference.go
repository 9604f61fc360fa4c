package sim

import (
	"maps"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// summitLevel maps each sender of one level of a summit to its first unit in that level.
type summitLevel map[chain.ValidatorIndex]*dag.Unit

// computeJustifiedThreshold returns the threshold of the summit that the signers of proof complete.
// It follows docs/protocol.md on the units themselves, and shares no code with the detector or with
// the proof's verifier. An attacker's header counts as a valid confirmation.
func (r *run) computeJustifiedThreshold(graph *dag.DAG, proof *chain.SummitProof) chain.Percent {
	claim, weights := proof.GetClaim(), graph.Validators.Weights
	block := graph.FindBlock(claim.BlockID)
	proposal := graph.FindUnit(proof.Proposal.Creator, proof.Proposal.Sequence, proof.Proposal.ID)
	entries := map[chain.ValidatorIndex]*dag.Unit{}
	var banned chain.Weight
	for index, standing := range graph.Start.Standings {
		entries[chain.ValidatorIndex(index)] = graph.GetCited(proposal.Panorama, chain.ValidatorIndex(index))
		if standing.Banned {
			banned += weights[index]
		}
	}
	entries[proposal.Creator] = proposal

	level := summitLevel{}
	for sender, unit := range entries {
		for ; unit != nil && unit.Vote.Supports(block); unit = unit.PreviousUnit {
			level[sender] = unit
		}
	}
	for range claim.LevelCount - 1 {
		level = level.computeNext(entries, weights, claim.Quorum)
	}

	var weight chain.Weight
	for _, header := range append([]*chain.Header{proof.Proposal}, proof.Confirmations...) {
		unit := graph.FindUnit(header.Creator, header.Sequence, header.ID)
		seesProposal := unit != nil && (unit == proposal || unit.Proposal == proposal)
		if vote := graph.FindBlock(header.Body.Vote); unit == nil && vote != nil && vote.Supports(block) {
			// A confirmation that has missed the bundle is not in the DAG, but its previous unit is.
			unit = graph.FindUnit(header.Creator, header.Sequence-1, header.Previous)
			seesProposal = header.Body.PanoramaHash == chain.HashConfirmation(proposal.ID, proof.Attestation.Append(nil))
		}
		for unit != nil && unit != entries[header.Creator] && unit.Vote.Supports(block) {
			unit = unit.PreviousUnit
		}
		isTopLevel := seesProposal && unit == entries[header.Creator]
		if level[header.Creator] != nil && (isTopLevel || !r.findHolder(graph.Network, header.Creator).isHonest()) {
			weight += weights[header.Creator]
		}
	}
	quorum, total := min(weight, claim.Quorum), graph.Validators.TotalWeight
	if 3*quorum <= 2*total {
		return 0
	}
	overlap := 2*quorum - (total - banned)
	tripled := 3*banned + min(3*(overlap-overlap>>claim.LevelCount), 3*quorum-total)
	return chain.Percent(100 * tripled / (3 * total))
}

// computeNext returns the level above l among the units up to entries.
func (l summitLevel) computeNext(
	entries map[chain.ValidatorIndex]*dag.Unit, weights []chain.Weight, quorum chain.Weight,
) summitLevel {
	seesQuorum := func(unit *dag.Unit) bool {
		var weight chain.Weight
		for sender, first := range l {
			if unit.HasCited(first) {
				weight += weights[sender]
			}
		}
		return weight >= quorum
	}
	for senderCount := -1; senderCount != len(l); {
		senderCount = len(l)
		maps.DeleteFunc(l, func(sender chain.ValidatorIndex, _ *dag.Unit) bool { return !seesQuorum(entries[sender]) })
	}
	next := summitLevel{}
	for sender, first := range l {
		for unit := entries[sender]; unit != first.PreviousUnit && seesQuorum(unit); unit = unit.PreviousUnit {
			next[sender] = unit
		}
	}
	return next
}
