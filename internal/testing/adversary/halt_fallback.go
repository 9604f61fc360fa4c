package adversary

import "github.com/bulrush-network/bulrush/internal/consensus/dag"

// haltFallback continues an equivocating attack whose replica has halted. A replica that receives
// one of its own forks signs no further units, even if no honest node has received two of them.
type haltFallback struct {
	// forkedGraph belongs to the last era in which sendForks sent forks.
	forkedGraph *dag.DAG
}

// sendForks sends each target two forks, once in each era in which the attacker has no unit and is not banned.
func (h *haltFallback) sendForks(attacker *Attacker) {
	graph, index := attacker.getDAG(), attacker.config.Index
	if graph == h.forkedGraph || graph.Start.Standings[index].Banned || graph.GetLatest(index) != nil || attacker.getCore().GetRound() == 0 {
		return
	}
	h.forkedGraph = graph
	for _, peer := range attacker.listTargets() {
		original := attacker.getLatestCandidate()
		attacker.config.Stats.ForksScheduled.Add(2)
		attacker.sendFork(peer, attacker.forkUnit(original), attacker.forkUnit(original))
	}
}
