package adversary

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// forkBomb signs ForksPerRound valid forks of its latest unit in every round
// and shows different ones to different nodes. It keeps that rate after it is exposed.
type forkBomb struct {
	passive
	*Attacker
	nextAt time.Duration
}

func newForkBomb(attacker *Attacker) attack { return &forkBomb{Attacker: attacker} }

func (b *forkBomb) advanceAttack() {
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
	targets, original := b.listTargets(), b.getLatestCandidate()
	first := b.random.IntN(len(targets))
	for index := range int(min(dueCount, 4)) * b.config.ForksPerRound {
		b.sendFork(targets[(first+index)%len(targets)], b.forkUnit(original))
	}
}

// getLatestCandidate returns the replica's latest unit, or a first unit of the era if it has signed none.
func (a *Attacker) getLatestCandidate() *dag.Candidate {
	graph := a.getDAG()
	if latest := graph.GetLatest(a.config.Index); latest != nil {
		return a.getCandidate(latest)
	}
	start, citations := graph.Start, newView(graph.Validators.Len())
	for index, standing := range start.Standings {
		if standing.Banned && index != int(a.config.Index) {
			citations.markFaulty(chain.ValidatorIndex(index))
		}
	}
	return a.forgeUnit(a.config.Index, citations, chain.HeaderBody{
		Era: start.Era, EraID: start.ID, Phase: chain.PhaseConfirmation, Vote: graph.Genesis.ID, Finalized: graph.Genesis.ID,
	})
}

func (a *Attacker) sendFork(peer transport.PeerID, units ...*dag.Candidate) {
	a.config.Stats.ForksSent.Add(uint64(len(units)))
	a.sendAttackMessage(peer, encodeUnits(units...))
}
