// Package naivedag evaluates the validity rules as docs/protocol.md words them, on one explicit
// list of citations per unit and without any cache. Tests and the simulator compare package dag with it.
package naivedag

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// Panorama has one entry per validator: faulty, a cited unit, or neither.
type Panorama struct {
	Cited    []*dag.Unit
	IsFaulty []bool
}

// GetPanorama returns the panorama of unit, which is the derived one for a shared-body confirmation.
func GetPanorama(graph *dag.DAG, unit *dag.Unit) Panorama {
	if unit.Proposal != nil {
		return DerivePanorama(graph, unit.Proposal, unit.Creator, unit.PreviousUnit)
	}
	var panorama Panorama
	for index, entry := range unit.Panorama.GetEntries() {
		panorama.Cited = append(panorama.Cited, graph.GetCited(unit.Panorama, chain.ValidatorIndex(index)))
		panorama.IsFaulty = append(panorama.IsFaulty, entry == dag.Faulty)
	}
	return panorama
}

// DerivePanorama returns the derived panorama of a confirmation of proposal after previous, which may be nil.
func DerivePanorama(graph *dag.DAG, proposal *dag.Unit, creator chain.ValidatorIndex, previous *dag.Unit) Panorama {
	panorama := GetPanorama(graph, proposal)
	panorama.Cited[proposal.Creator] = proposal
	panorama.Cited[creator], panorama.IsFaulty[creator] = previous, false
	return panorama
}

// FindViolation returns the first of the rules V1 to V4 that a unit of creator with panorama and
// body breaks, or "". It assumes that a new block extends the majority block.
func FindViolation(graph *dag.DAG, panorama Panorama, creator chain.ValidatorIndex, body *chain.HeaderBody) string {
	vote, finalized, previous := graph.FindBlock(body.Vote), graph.FindBlock(body.Finalized), panorama.Cited[creator]
	majority := panorama.FindMajority(graph)
	if body.HasBlock {
		vote = majority
	}
	switch {
	case !panorama.isClosed(graph):
		return "V1"
	case !panorama.allowsSlot(graph, previous, body):
		return "V2"
	case vote != majority && (!supportsBlock(vote, majority) || panorama.sumSupport(graph, vote) == 0):
		return "V3"
	case !supportsBlock(vote, finalized) || (previous != nil && !supportsBlock(finalized, previous.Finalized)):
		return "V4"
	}
	return ""
}

// IsBacked reports whether the next unit of creator satisfies rule V5 by citations.
func (p Panorama) IsBacked(graph *dag.DAG, creator chain.ValidatorIndex) bool {
	previous, window := p.Cited[creator], graph.Network.Parameters.Window
	if previous == nil || previous.Sequence+1 < window {
		return true
	}
	return graph.Validators.IsQuorum(p.sumWeight(graph, func(cited *dag.Unit) bool {
		backed := GetPanorama(graph, cited).Cited[creator]
		return backed != nil && backed.Sequence >= previous.Sequence+1-window
	}))
}

// FindMajority returns the majority block of rule V3.
func (p Panorama) FindMajority(graph *dag.DAG) *dag.Block {
	majority, total := graph.Genesis, graph.Validators.TotalWeight
	for index, isFaulty := range p.IsFaulty {
		if isFaulty {
			total -= graph.Validators.Weights[index]
		}
	}
	for _, cited := range p.listUnits() {
		for block := cited.Vote; block.Height > majority.Height; block = block.Parent {
			if 2*p.sumSupport(graph, block) > total {
				majority = block
			}
		}
	}
	return majority
}

// CoversUnit reports whether upper is or follows lower. Either may be nil, which is the entry none.
func CoversUnit(upper, lower *dag.Unit) bool {
	for upper != nil && upper != lower {
		upper = upper.PreviousUnit
	}
	return upper == lower
}

func (p Panorama) listUnits() []*dag.Unit {
	return slices.DeleteFunc(slices.Clone(p.Cited), func(cited *dag.Unit) bool { return cited == nil })
}

func (p Panorama) isClosed(graph *dag.DAG) bool {
	for _, cited := range p.listUnits() {
		lower := GetPanorama(graph, cited)
		for index, isFaulty := range p.IsFaulty {
			if !isFaulty && (lower.IsFaulty[index] || !CoversUnit(p.Cited[index], lower.Cited[index])) {
				return false
			}
		}
	}
	return true
}

func (p Panorama) allowsSlot(graph *dag.DAG, previous *dag.Unit, body *chain.HeaderBody) bool {
	sumRound := func(round chain.Round) chain.Weight {
		return p.sumWeight(graph, func(cited *dag.Unit) bool { return cited.Body.Round == round })
	}
	citesLater := p.sumWeight(graph, func(cited *dag.Unit) bool { return cited.Body.GetSlot() > body.GetSlot() }) > 0
	repeatsPhase := previous != nil && previous.Body.Round == body.Round &&
		(previous.Body.Phase == chain.PhaseWitness) == (body.Phase == chain.PhaseWitness)
	hasRound := body.Round == 0 || sumRound(body.Round) > 0 || graph.Validators.IsQuorum(sumRound(body.Round-1))
	opensEra := graph.Start.Era > 0 && graph.Start.Rules >= chain.RulesVersion2 && body.Round == 1 && body.Phase == chain.PhaseProposal
	return (hasRound || opensEra) && !citesLater && !repeatsPhase
}

func (p Panorama) sumSupport(graph *dag.DAG, block *dag.Block) chain.Weight {
	return p.sumWeight(graph, func(cited *dag.Unit) bool { return supportsBlock(cited.Vote, block) })
}

func (p Panorama) sumWeight(graph *dag.DAG, isCounted func(cited *dag.Unit) bool) (weight chain.Weight) {
	for index, cited := range p.Cited {
		if cited != nil && isCounted(cited) {
			weight += graph.Validators.Weights[index]
		}
	}
	return weight
}

// supportsBlock is false if either block is nil.
func supportsBlock(vote, block *dag.Block) bool {
	for vote != nil && vote != block {
		vote = vote.Parent
	}
	return vote != nil
}
