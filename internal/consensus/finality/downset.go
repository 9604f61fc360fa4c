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
// as faulty. So a comparison of entries is exact.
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
	var counter *citationCounter
	for senderCount := -1; senderCount != len(lower); {
		if counter = newCitationCounter(lower, s.weights); counter.totalWeight < quorum {
			return nil
		}
		senderCount = len(lower)
		lower = slices.DeleteFunc(slices.Clone(lower), func(first *dag.Unit) bool {
			return counter.sumCitedWeight(s.latestUnits[first.Creator]) < quorum
		})
	}
	var units []*dag.Unit
	for _, first := range lower {
		units = units[:0]
		for unit := s.latestUnits[first.Creator]; unit != first.PreviousUnit; unit = unit.PreviousUnit {
			units = append(units, unit)
		}
		slices.Reverse(units)
		// The latest unit qualifies, and the first that does is usually one of the oldest.
		next = append(next, units[findFirst(len(units)-1, func(index int) bool { return counter.sumCitedWeight(units[index]) >= quorum })])
	}
	return next
}

// citationCounter weighs the senders of one level that a unit cites. It reads each panorama once, since most units share one.
type citationCounter struct {
	// These are indexed by validator: the entry that cites its first unit in the level, and its weight. Both are 0 for other validators.
	firstEntries []dag.Entry
	weights      []chain.Weight
	totalWeight  chain.Weight
	citedWeights map[*dag.Panorama]chain.Weight
}

func newCitationCounter(firstUnits []*dag.Unit, weights []chain.Weight) *citationCounter {
	counter := &citationCounter{
		firstEntries: make([]dag.Entry, len(weights)), weights: make([]chain.Weight, len(weights)), citedWeights: map[*dag.Panorama]chain.Weight{},
	}
	for _, first := range firstUnits {
		counter.firstEntries[first.Creator], counter.weights[first.Creator] = first.GetEntry(), weights[first.Creator]
		counter.totalWeight += weights[first.Creator]
	}
	return counter
}

// sumCitedWeight takes a unit of the level, which counts its creator whatever its panorama says.
func (c *citationCounter) sumCitedWeight(unit *dag.Unit) chain.Weight {
	entries := unit.Panorama.GetEntries()
	weight, isKnown := c.citedWeights[unit.Panorama]
	if !isKnown {
		for validator, entry := range entries {
			if entry >= c.firstEntries[validator] {
				weight += c.weights[validator]
			}
		}
		c.citedWeights[unit.Panorama] = weight
	}
	if entries[unit.Creator] < c.firstEntries[unit.Creator] {
		weight += c.weights[unit.Creator]
	}
	return weight
}
