package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// earlyProposals proposes as soon as it has any rank in a round, without waiting
// for the better ranks. The proposal has no block, and conflicts with its next honest unit.
type earlyProposals struct {
	passive
	*Attacker
	graph     *dag.DAG
	lastRound chain.Round
}

func newEarlyProposals(attacker *Attacker) attack { return &earlyProposals{Attacker: attacker} }

func (e *earlyProposals) advanceAttack() {
	graph, round := e.getDAG(), e.getCore().GetRound()
	own := graph.GetLatest(e.config.Index)
	if own == nil || own.Body.Round >= round || (graph == e.graph && round == e.lastRound) || !schedule.New(e.config.Network, graph.Start).IsLeader(round, e.config.Index) {
		return
	}
	citations := copyView(graph, own.Panorama)
	for index := range citations.entries {
		if validator := chain.ValidatorIndex(index); graph.IsFaulty(validator) {
			citations.markFaulty(validator)
		} else if latest := graph.GetLatest(validator); latest != nil {
			citations.citeHeader(&latest.Header)
		}
	}
	panorama, err := graph.Resolve(&dag.Citations{Entries: citations.entries})
	if err != nil || panorama.MaxRound >= round || !graph.AllowsRound(panorama, round) {
		return
	}
	e.graph, e.lastRound = graph, round
	body := *own.Body
	body.Round, body.Phase, body.HasBlock, body.Vote = round, chain.PhaseProposal, false, panorama.Majority.ID
	e.sendToTargets(e.encodeMessage(&wire.Proposal{Batch: toBatch(e.forgeUnit(e.config.Index, citations, body))}))
}
