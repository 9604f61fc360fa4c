package adversary

import "github.com/bulrush-network/bulrush/internal/consensus/dag"

// lateForks forks its old units, which every node has long accepted and cited, BombSize times per era.
type lateForks struct {
	passive
	*Attacker
	// forkedGraph belongs to the last era in which it attacked.
	forkedGraph *dag.DAG
	fallback    haltFallback
}

func newLateForks(attacker *Attacker) attack { return &lateForks{Attacker: attacker} }

func (l *lateForks) advanceAttack() {
	if l.forkedGraph != nil {
		l.fallback.sendForks(l.Attacker)
	}
	units := l.getDAG().GetChain(l.config.Index)
	if l.forkedGraph == l.getDAG() || len(units) < 3 {
		return
	}
	l.forkedGraph = l.getDAG()
	targets := l.listTargets()
	l.config.Stats.ForksScheduled.Add(uint64(l.config.BombSize))
	for range l.config.BombSize {
		l.sendFork(targets[l.random.IntN(len(targets))], l.forkUnit(l.getCandidate(units[l.random.IntN(len(units)-1)])))
	}
}
