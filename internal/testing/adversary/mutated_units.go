package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// mutatedUnits signs random successors of its latest unit, and shows each to one
// node. Most break one validity rule; the others are valid units that no honest validator would sign.
type mutatedUnits struct {
	passive
	*Attacker
	lastUnit *dag.Unit
}

func newMutatedUnits(attacker *Attacker) attack { return &mutatedUnits{Attacker: attacker} }

func (m *mutatedUnits) advanceAttack() {
	graph := m.getDAG()
	own := graph.GetLatest(m.config.Index)
	if own == nil || own == m.lastUnit {
		return
	}
	m.lastUnit = own
	units := graph.GetUnits()
	pickUnit := func() *dag.Unit { return units[len(units)-1-m.random.IntN(min(len(units), 4*graph.Validators.Len()))] }
	citations, body := copyView(graph, own.Panorama), *own.Body
	citations.citeHeader(&own.Header)
	body.Phase, body.HasBlock = chain.PhaseWitness, false
	switch m.random.IntN(8) {
	case 0:
		citations.citeHeader(&pickUnit().Header)
	case 1:
		citations.markFaulty(chain.ValidatorIndex(m.pickTarget()))
	case 2:
		body.Round += chain.Round(1 + m.random.IntN(2))
	case 3:
		body.Phase = []chain.Phase{chain.PhaseProposal, chain.PhaseConfirmation}[m.random.IntN(2)]
	case 4:
		body.Vote = pickUnit().Vote.ID
	case 5:
		body.Finalized = pickUnit().Vote.ID
	case 6:
		body.Finalized, body.CommitHash = body.Vote, m.generateHash()
	}
	unit := m.forgeUnit(m.config.Index, citations, body)
	if m.random.IntN(8) == 0 {
		unit.Header.Sequence++
		m.signUnit(unit)
	}
	if body.Phase == chain.PhaseProposal {
		m.sendAttackMessage(m.pickTarget(), m.encodeMessage(&wire.Proposal{Batch: toBatch(unit)}))
	} else {
		m.sendAttackMessage(m.pickTarget(), encodeUnits(unit))
	}
}
