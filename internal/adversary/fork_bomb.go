package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/transport"
)

// forkBomb signs ForksPerRound valid forks of its latest unit in every round
// and shows different ones to different nodes. It keeps that rate after it is exposed.
type forkBomb struct {
	passive
	*Attacker
	nextAt   time.Duration
	original *dag.Candidate
}

func newForkBomb(attacker *Attacker) attack { return &forkBomb{Attacker: attacker} }

func (b *forkBomb) advance() {
	if latest := b.getDAG().GetLatest(b.config.Index); latest != nil {
		b.original = b.getCandidate(latest)
	}
	if b.original == nil {
		return
	}
	if b.nextAt == 0 {
		b.nextAt = b.now
	}
	if !b.hasReached(b.nextAt) {
		return
	}
	// Rounds that the process was too slow for count as scheduled, so the report shows the shortfall.
	dueCount := 1 + (b.now-b.nextAt)/b.config.RoundInterval
	b.config.Stats.ForksScheduled.Add(uint64(dueCount) * uint64(b.config.ForksPerRound))
	b.nextAt += dueCount * b.config.RoundInterval
	b.hasReached(b.nextAt)
	targets := b.listTargets()
	first := b.random.IntN(len(targets))
	for index := range int(min(dueCount, 4)) * b.config.ForksPerRound {
		b.sendFork(targets[(first+index)%len(targets)], b.forkUnit(b.original))
	}
}

func (a *Attacker) sendFork(peer transport.PeerID, units ...*dag.Candidate) {
	a.config.Stats.ForksSent.Add(uint64(len(units)))
	a.send(peer, encodeUnits(units...))
}
