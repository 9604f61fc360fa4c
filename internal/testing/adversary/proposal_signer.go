package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// proposalSigner stops the replica's signing after its first unit of each era, and continues its
// chain without equivocating.
type proposalSigner struct {
	graph    *dag.DAG
	previous *chain.Header
	// scanned is the number of the DAG's units that were searched for a proposal.
	scanned int
}

// signNewProposals sends the units that signUnits returns for each new proposal that cites the
// validator's latest unit, which keeps them closed.
func (s *proposalSigner) signNewProposals(
	attacker *Attacker, signUnits func(proposal *dag.Unit, previous *chain.Header) []*dag.Candidate,
) {
	graph, self := attacker.getDAG(), attacker.config.Index
	if graph != s.graph {
		own := graph.GetLatest(self)
		if own == nil {
			return
		}
		attacker.getCore().EndSigning()
		s.graph, s.previous, s.scanned = graph, &own.Header, int(own.Position)
	}
	for units := graph.GetUnits(); s.scanned < len(units); s.scanned++ {
		unit := units[s.scanned]
		if unit.Body.Phase != chain.PhaseProposal || unit.Body.Round <= s.previous.Body.Round {
			continue
		}
		if cited := graph.GetCited(unit.Panorama, self); cited != nil && cited.ID == s.previous.ID {
			signed := signUnits(unit, s.previous)
			// The replica would take a unit that it lacks for one of another process, and sign in no later era.
			for _, candidate := range signed {
				if attacker.getCore().AddOwnUnit(candidate) == nil {
					s.previous = &candidate.Header
				}
			}
			attacker.sendToTargets(encodeUnits(signed...))
		}
	}
}
