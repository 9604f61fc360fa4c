package finality

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// DetectInDownset is Detect for one block, in the DAG of a node that holds only the downset of top.
// A validator that is correct in the panorama of top counts, even if evidence has arrived since.
func (d *Detector) DetectInDownset(top *dag.Unit, block *dag.Block, threshold chain.Percent) *Summit {
	threshold = clampThreshold(threshold)
	if threshold <= d.getFrozenThreshold() || d.HasReturnedSummit(block, threshold) {
		return nil
	}
	search, quorums := newDownsetSearch(d.graph, top), &d.quorums[threshold]
	bottom := search.buildBottomLevel(block)
	for levelCount := 1; levelCount <= chain.MaxLevelCount; levelCount++ {
		quorum, current := quorums[levelCount], bottom
		if quorum == quorums[levelCount-1] {
			continue
		}
		for index := 0; index < levelCount && current != nil; index++ {
			current = search.buildNextLevel(current, quorum)
		}
		if current == nil {
			continue
		}
		if !d.tryLatchSummit(block, threshold) {
			return nil
		}
		summit := &Summit{Block: block, Quorum: quorum, LevelCount: levelCount, graph: d.graph}
		for _, first := range current {
			// A slot does not identify a unit of an equivocator, and no new own unit cites one.
			if !d.graph.IsFaulty(first.Creator) {
				summit.top.openCohort(first.Body.GetSlot(), d.graph.Validators.Len()).addValidator(first.Creator)
			}
		}
		return summit
	}
	return nil
}

// downsetSearch builds levels unit by unit, because levelBuilder's indexes omit the equivocators
// and their forks. A level lists the first unit of each sender.
//
// By rule V1, the downset has one chain of each sender, and none of its panoramas marks a sender
// as faulty. So dag.Unit.HasCited is exact.
type downsetSearch struct {
	weights []chain.Weight
	// latestUnits is indexed by validator. It is nil for the entries none and faulty.
	latestUnits []*dag.Unit
}

func newDownsetSearch(graph *dag.DAG, top *dag.Unit) *downsetSearch {
	search := &downsetSearch{graph.Validators.Weights, make([]*dag.Unit, graph.Validators.Len())}
	for index := range search.latestUnits {
		search.latestUnits[index] = graph.GetCited(top.Panorama, chain.ValidatorIndex(index))
	}
	search.latestUnits[top.Creator] = top
	return search
}

func (s *downsetSearch) buildBottomLevel(block *dag.Block) (bottom []*dag.Unit) {
	for _, unit := range s.latestUnits {
		if unit == nil || !unit.Vote.Supports(block) {
			continue
		}
		for unit.PreviousUnit != nil && unit.PreviousUnit.Vote.Supports(block) {
			unit = unit.PreviousUnit
		}
		bottom = append(bottom, unit)
	}
	return bottom
}

// buildNextLevel performs the two steps of levelBuilder. It returns nil if no sender remains.
func (s *downsetSearch) buildNextLevel(lower []*dag.Unit, quorum chain.Weight) (next []*dag.Unit) {
	for senderCount := 0; senderCount != len(lower); {
		senderCount = len(lower)
		lower = slices.DeleteFunc(slices.Clone(lower), func(first *dag.Unit) bool {
			return s.sumCitedWeight(s.latestUnits[first.Creator], lower) < quorum
		})
	}
	for _, first := range lower {
		unit := s.latestUnits[first.Creator]
		for unit != first && s.sumCitedWeight(unit.PreviousUnit, lower) >= quorum {
			unit = unit.PreviousUnit
		}
		next = append(next, unit)
	}
	return next
}

func (s *downsetSearch) sumCitedWeight(unit *dag.Unit, firstUnits []*dag.Unit) (weight chain.Weight) {
	for _, first := range firstUnits {
		if unit.HasCited(first) {
			weight += s.weights[first.Creator]
		}
	}
	return weight
}
