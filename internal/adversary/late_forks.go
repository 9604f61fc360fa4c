package adversary

// lateForks forks its old units, which every node has long accepted and cited, BombSize times.
type lateForks struct {
	passive
	*Attacker
	isDone bool
}

func newLateForks(attacker *Attacker) attack { return &lateForks{Attacker: attacker} }

func (l *lateForks) advance() {
	units := l.getDAG().GetChain(l.config.Index)
	if l.isDone || len(units) < 3 {
		return
	}
	l.isDone = true
	targets := l.listTargets()
	l.config.Stats.ForksScheduled.Add(uint64(l.config.BombSize))
	for range l.config.BombSize {
		l.sendFork(targets[l.random.IntN(len(targets))], l.forkUnit(l.getCandidate(units[l.random.IntN(len(units)-1)])))
	}
}
