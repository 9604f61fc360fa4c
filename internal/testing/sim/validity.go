package sim

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/testing/naivedag"
)

// validityCursor is the part of a process's DAG that checkNewUnits has read.
type validityCursor struct {
	graph     *dag.DAG
	unitCount int
}

// checkNewUnits applies the naive rules to each shared-body confirmation of an attacker, at the
// first honest node that accepts it.
func (n *node) checkNewUnits() {
	core := n.replica.GetCore()
	if core == nil {
		return
	}
	graph := core.GetDAG()
	if graph != n.validity.graph {
		n.validity = validityCursor{graph: graph}
	}
	for _, unit := range graph.GetUnits()[n.validity.unitCount:] {
		creator := n.run.findHolder(graph.Network, unit.Creator)
		if unit.Proposal == nil || creator.isHonest() || creator.validatedUnits[unit.ID] {
			continue
		}
		if creator.validatedUnits == nil {
			creator.validatedUnits = map[chain.Hash]bool{}
		}
		creator.validatedUnits[unit.ID] = true
		rule := naivedag.FindViolation(graph, naivedag.GetPanorama(graph, unit), unit.Creator, unit.Body)
		if rule != "" {
			n.recordViolation(CheckValidity, "accepted sequence %d of validator %d, which breaks rule %s",
				unit.Sequence, unit.Creator, rule)
		}
	}
	n.validity.unitCount = len(graph.GetUnits())
}
