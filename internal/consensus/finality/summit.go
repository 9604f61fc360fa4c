package finality

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// Summit is a (q, k)-summit. It stays valid as the DAG grows.
type Summit struct {
	Block *dag.Block
	// Quorum is q and LevelCount is k.
	Quorum     chain.Weight
	LevelCount int

	graph *dag.DAG
	top   level
}

// buildSummit returns the last summit that was found for subject.
func (d *Detector) buildSummit(subject *candidate) *Summit {
	d.builder.countLevels(subject.bottom, subject.quorum, subject.levelCount)
	d.builder.advanceLevel(subject.quorum)
	summit := &Summit{Block: subject.block, Quorum: subject.quorum, LevelCount: subject.levelCount, graph: d.graph}
	for _, first := range d.builder.current {
		summit.top = append(summit.top, cohort{first.slot, slices.Clone(first.senders)})
	}
	return summit
}

// IsCoveredBy reports whether panorama has a correct entry at or above a
// top-level unit. An entry on another branch of a fork does not count.
func (s *Summit) IsCoveredBy(panorama *dag.Panorama) bool {
	for _, first := range s.top {
		for sender := range first.senders.iterateValidators() {
			cited := s.graph.GetCited(panorama, sender)
			for cited != nil && cited.IsFork {
				cited = cited.PreviousUnit
			}
			if cited != nil && cited.Body.GetSlot() >= first.slot {
				return true
			}
		}
	}
	return false
}
