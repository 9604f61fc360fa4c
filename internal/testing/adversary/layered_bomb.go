package adversary

import (
	"maps"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// bombPageSize is the number of units in one response of the layered bomb.
	bombPageSize = 512
	// bombPushDelay is the time for which the layered bomb waits for requests.
	bombPushDelay = 20 * time.Second
	// maxLeadRoundSearch limits the search for a round that the attacker may propose in.
	maxLeadRoundSearch = 1000
)

// layeredBomb is the fork bomb of the Aleph paper. Accomplices form layers of
// two. Each unit cites one fork of each validator in the layer below, so the
// downset doubles with every layer. The attacker reveals only the top unit, as
// its own witness, and responds to requests with the valid forks below it. It adds a
// proposal on top, because nodes fetch what a proposal lacks.
// Nodes stop requesting after a page, so it finally pushes the whole bomb.
// Of several accomplices with this behavior, the one with the highest index attacks.
type layeredBomb struct {
	*Attacker
	graph *dag.DAG
	// template has the slot and the vote of every unit of the bomb.
	template chain.HeaderBody
	layers   [][]chain.ValidatorIndex
	// units are in topological order. served is the number that each peer has received.
	units  []*dag.Candidate
	served map[transport.PeerID]int
	// pushedCount units were sent unsolicited, starting at pushAt.
	pushedCount int
	pushAt      time.Duration
	// siblings holds up to two forks of each accomplice, which are the evidence against it.
	siblings map[chain.ValidatorIndex][]*dag.Candidate
}

func newLayeredBomb(attacker *Attacker) attack {
	return &layeredBomb{Attacker: attacker, served: map[transport.PeerID]int{}, siblings: map[chain.ValidatorIndex][]*dag.Candidate{}}
}

func (b *layeredBomb) interceptSend(_ transport.PeerID, message []byte) bool {
	return b.graph == b.getDAG() && b.revealsOwnUnits(message)
}

func (b *layeredBomb) interceptReceive(peer transport.PeerID, message []byte) bool {
	if b.graph != b.getDAG() || message[0] != wire.KindUnitRequest {
		return false
	}
	page := b.units[b.served[peer]:]
	page = page[:min(len(page), bombPageSize)]
	b.served[peer] += len(page)
	b.config.Stats.ForksSent.Add(uint64(len(page)))
	b.sendAttackMessage(peer, b.encodeMessage(&wire.UnitResponse{Batch: toBatch(page...)}))
	return true
}

// pushPage sends the next page to a random validator.
func (b *layeredBomb) pushPage() {
	page := b.units[b.pushedCount:min(len(b.units), b.pushedCount+bombPageSize)]
	b.pushedCount += len(page)
	b.sendFork(transport.PeerID(b.random.IntN(b.graph.Validators.Len())), page...)
}

func (b *layeredBomb) advanceAttack() {
	if b.pushedCount < len(b.units) && b.now >= b.pushAt {
		b.pushPage()
	}
	graph := b.getDAG()
	accomplices := slices.Sorted(maps.Keys(b.config.Accomplices))
	if b.graph != nil || len(accomplices) == 0 || accomplices[len(accomplices)-1] > b.config.Index || !b.chooseTemplate(graph) {
		return
	}
	b.graph, b.pushAt = graph, b.now+bombPushDelay
	accomplices = slices.DeleteFunc(accomplices, func(validator chain.ValidatorIndex) bool {
		return validator == b.config.Index || graph.IsFaulty(validator) || !dag.IsSlotOpen(graph.GetLatest(validator), b.template.Round, chain.PhaseWitness)
	})
	b.layers = slices.Collect(slices.Chunk(accomplices, 2))
	b.layers = append(b.layers, []chain.ValidatorIndex{b.config.Index})
	top := b.buildUnit(len(b.layers)-1, b.config.Index, b.config.BombSize)
	b.config.Stats.ForksScheduled.Add(uint64(len(b.units) - 1))
	b.config.Stats.ForksSigned.Add(uint64(len(b.units) - 1))
	b.sendToTargets(encodeUnits(top))
	if leadRound, isLeader := b.findLeadRound(); isLeader {
		b.sendCitingProposal(top, leadRound)
	}
}

// findLeadRound returns the next round in which this validator has any rank.
func (b *layeredBomb) findLeadRound() (chain.Round, bool) {
	leaders := schedule.New(b.config.Network, b.graph.Start)
	for round := b.template.Round + 1; round < b.template.Round+maxLeadRoundSearch; round++ {
		if leaders.IsLeader(round, b.config.Index) {
			return round, true
		}
	}
	return 0, false
}

// sendCitingProposal sends a proposal that follows top, so that every node requests the bomb.
func (b *layeredBomb) sendCitingProposal(top *dag.Candidate, round chain.Round) {
	proposal := &dag.Candidate{Header: top.Header, Citations: &dag.Citations{Entries: slices.Clone(top.Citations.Entries)}}
	proposal.Header.Body = new(*top.Header.Body)
	proposal.Header.Body.Round, proposal.Header.Body.Phase, proposal.Header.Body.PanoramaHash = round, chain.PhaseProposal, b.generateHash()
	proposal.Header.Sequence, proposal.Header.Previous = top.Header.Sequence+1, top.Header.ID
	proposal.Citations.Entries[b.config.Index]++
	b.signUnit(proposal)
	b.sendToTargets(b.encodeMessage(&wire.Proposal{Batch: toBatch(top, proposal)}))
}

// chooseTemplate selects the witness slot of the latest round, if this validator has not used it.
func (b *layeredBomb) chooseTemplate(graph *dag.DAG) bool {
	own := graph.GetLatest(b.config.Index)
	if own == nil || own.Body.Round < 1 || own.Body.Phase == chain.PhaseWitness || graph.IsFaulty(b.config.Index) {
		return false
	}
	for _, unit := range graph.GetUnits()[own.Position:] {
		if unit.Body.Round > own.Body.Round {
			return false
		}
	}
	b.template = *own.Body
	b.template.Phase, b.template.HasBlock = chain.PhaseWitness, false
	return true
}

// buildUnit returns a new unit of creator with about size forks in its downset.
func (b *layeredBomb) buildUnit(layer int, creator chain.ValidatorIndex, size int) *dag.Candidate {
	count := b.graph.Validators.Len()
	citations, body := newView(count), b.template
	for index := range count {
		if validator := chain.ValidatorIndex(index); b.graph.IsFaulty(validator) {
			citations.markFaulty(validator)
		} else if latest := b.graph.GetLatest(validator); latest != nil {
			citations.citeHeader(&latest.Header)
		}
	}
	if latest := b.graph.GetLatest(creator); latest != nil {
		body.Finalized = latest.Body.Finalized
	}
	if layer > 0 && size > 1 {
		for _, below := range b.layers[layer-1] {
			citations.citeHeader(&b.buildUnit(layer-1, below, size/len(b.layers[layer-1])).Header)
		}
		// Deeper layers have a different fork under each cited unit, so only faulty covers them.
		for _, deeper := range slices.Concat(b.layers[:layer-1]...) {
			if len(b.siblings[deeper]) == 2 {
				citations.markFaulty(deeper)
			} else if len(b.siblings[deeper]) == 1 {
				citations.citeHeader(&b.siblings[deeper][0].Header)
			}
		}
	}
	body.CommitHash = b.generateHash()
	unit := b.forgeUnit(creator, citations, body)
	b.units = append(b.units, unit)
	if len(b.siblings[creator]) < 2 {
		b.siblings[creator] = append(b.siblings[creator], unit)
	}
	return unit
}
