package finality

import (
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
	// topUnits holds each sender's first unit of the top level.
	topUnits []*dag.Unit
}

// buildSummit returns the last summit that was found for subject.
func (d *Detector) buildSummit(subject *candidate) *Summit {
	summit := &Summit{
		Block: subject.block, Quorum: subject.quorum, LevelCount: subject.levelCount,
		graph: d.graph, topUnits: make([]*dag.Unit, 0, len(subject.base)),
	}
	d.builder.countLevels(subject.base, subject.quorum, subject.levelCount)
	d.builder.advanceLevel(subject.quorum)
	for index, start := range d.builder.current {
		if start != excluded {
			summit.topUnits = append(summit.topUnits, d.graph.GetChain(chain.ValidatorIndex(index))[start-1])
		}
	}
	return summit
}

// IsCoveredBy reports whether panorama has a correct entry at or above a
// top-level unit. An entry on another branch of a fork does not count.
func (s *Summit) IsCoveredBy(panorama *dag.Panorama) bool {
	for _, top := range s.topUnits {
		cited := s.graph.GetCited(panorama, top.Creator)
		if cited != nil && cited.Sequence >= top.Sequence && s.graph.GetAncestor(cited, top.Sequence) == top {
			return true
		}
	}
	return false
}
