package adversary

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// privateChains withholds its units until the window rule stops it, and then
// gives each node its own valid copy of that chain, just as it would sign again.
type privateChains struct {
	passive
	*Attacker
	graph *dag.DAG
	// firstSequence is the first withheld unit in graph.
	firstSequence int
	isDone        bool
}

func newPrivateChains(attacker *Attacker) attack { return &privateChains{Attacker: attacker} }

func (p *privateChains) interceptSend(_ transport.PeerID, message []byte) bool {
	return p.graph != nil && p.revealsOwnUnits(message)
}

func (p *privateChains) advanceAttack() {
	graph := p.getDAG()
	units := graph.GetChain(p.config.Index)
	if p.graph == nil {
		p.graph, p.firstSequence = graph, len(units)
	} else if graph != p.graph {
		p.graph, p.firstSequence, p.isDone = graph, 0, false
	}
	if p.isDone {
		return
	}
	// A replica that saw one of the copies has halted, so the chains of later eras have one unit.
	p.isDone = len(units) == 0 && p.getCore().GetRound() > 0
	if p.isDone {
		for _, peer := range p.listTargets() {
			p.sendFork(peer, p.forkUnit(p.getLatestCandidate()))
		}
		return
	}
	withheld := units[p.firstSequence:]
	if len(withheld) == 0 || (len(withheld) < int(p.config.Network.Parameters.Window)-2 && p.getCore().GetRound() < p.config.Network.Parameters.EraRounds) {
		return
	}
	// After a confirmation, each node cites its copy in its witness before it can learn of another.
	if withheld[len(withheld)-1].Body.Phase == chain.PhaseWitness && len(withheld) < int(p.config.Network.Parameters.Window) {
		return
	}
	p.isDone = true
	for _, peer := range p.listTargets() {
		var private []*dag.Candidate
		for _, unit := range withheld[:min(len(withheld), int(p.config.Network.Parameters.Window))] {
			citations, body := copyView(graph, graph.GetExactPanorama(unit)), *unit.Body
			if len(private) != 0 {
				citations.citeHeader(&private[len(private)-1].Header)
			}
			body.CommitHash = p.generateHash()
			fork := p.forgeUnit(p.config.Index, citations, body)
			fork.Block = p.getCandidate(unit).Block
			private = append(private, fork)
		}
		p.config.Stats.ForksScheduled.Add(uint64(len(private)))
		p.config.Stats.ForksSigned.Add(uint64(len(private)))
		p.sendFork(peer, private...)
	}
}
