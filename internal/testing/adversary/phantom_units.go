package adversary

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// floodInterval is the time between the bursts of the flooding attacks.
const floodInterval = 50 * time.Millisecond

// phantomUnits floods nodes with units that can never be accepted: of far-future
// rounds, or citing units that do not exist. Each has a sequence that the
// validator never reaches, so none is an equivocation.
type phantomUnits struct {
	passive
	*Attacker
	nextAt time.Duration
	count  uint32
}

func newPhantomUnits(attacker *Attacker) attack { return &phantomUnits{Attacker: attacker} }

func (p *phantomUnits) advanceAttack() {
	own := p.getDAG().GetLatest(p.config.Index)
	if own == nil || !p.isDue(&p.nextAt, floodInterval) {
		return
	}
	var units []*dag.Candidate
	for range p.config.Network.Parameters.Window {
		// The seed differs between starts, so a restart does not reuse a sequence.
		p.count++
		sequence := 1<<20 + uint32(p.config.Seed%64)<<17 + p.count
		unit := &dag.Candidate{
			Header:    chain.Header{Body: new(*own.Body), Creator: p.config.Index, Sequence: sequence, Previous: p.generateHash()},
			Citations: &dag.Citations{Entries: slices.Clone(own.Panorama.GetEntries())},
		}
		body := unit.Header.Body
		body.Phase, body.HasBlock, body.PanoramaHash = chain.PhaseWitness, false, p.generateHash()
		body.Round += chain.Round(p.random.IntN(2) * 1_000_000)
		unit.Citations.Entries[p.pickTarget()] = dag.Entry(1 + p.random.IntN(1000))
		unit.Citations.Entries[p.config.Index] = dag.Entry(sequence)
		p.signUnit(unit)
		units = append(units, unit)
	}
	p.sendToTargets(encodeUnits(units...))
}
