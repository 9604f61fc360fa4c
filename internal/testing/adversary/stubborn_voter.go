package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// stubbornVoter keeps rounds moving without equivocating, but helps as little as
// it can. It never leads or advances finalized, signs false commit hashes, votes
// at random for the proposal or its parent, and adds a witness to each round so
// that no other unit shares its panoramas.
type stubbornVoter struct {
	passive
	*Attacker
	graph    *dag.DAG
	previous *chain.Header
	// scanned is the number of the DAG's units that were searched for a proposal.
	scanned int
}

func newStubbornVoter(attacker *Attacker) attack { return &stubbornVoter{Attacker: attacker} }

func (v *stubbornVoter) advanceAttack() {
	graph := v.getDAG()
	if graph != v.graph {
		own := graph.GetLatest(v.config.Index)
		if own == nil {
			return
		}
		v.getCore().SetSigner(nil)
		v.graph, v.previous, v.scanned = graph, &own.Header, int(own.Position)
	}
	for units := graph.GetUnits(); v.scanned < len(units); v.scanned++ {
		if unit := units[v.scanned]; unit.Body.Phase == chain.PhaseProposal && unit.Body.Round > v.previous.Body.Round {
			v.extendProposal(unit)
		}
	}
}

// extendProposal signs two units on top of proposal, if it cites this validator's latest unit, which keeps them closed.
func (v *stubbornVoter) extendProposal(proposal *dag.Unit) {
	if cited := v.graph.GetCited(proposal.Panorama, v.config.Index); cited == nil || cited.ID != v.previous.ID {
		return
	}
	body := *v.previous.Body
	body.Round, body.HasBlock, body.CommitHash = proposal.Body.Round, false, v.generateHash()
	body.Vote = []*dag.Block{proposal.Vote, proposal.Panorama.Majority}[v.random.IntN(2)].ID
	var units []*dag.Candidate
	for _, body.Phase = range []chain.Phase{chain.PhaseConfirmation, chain.PhaseWitness} {
		citations := copyView(v.graph, proposal.Panorama)
		citations.citeHeader(&proposal.Header)
		citations.citeHeader(v.previous)
		units = append(units, v.forgeUnit(v.config.Index, citations, body))
		v.previous = &units[len(units)-1].Header
	}
	v.sendToTargets(encodeUnits(units...))
}
