package sim

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A replica that receives an unknown unit of its own key never signs again, which would end these attacks after one era.
func TestAttackersThatSignTheirOwnUnitsAttackEveryEra(t *testing.T) {
	t.Parallel()
	for _, behavior := range []string{"false_attestations", "stubborn_voter", "bloated_units"} {
		scenario := NewScenario(1, 7).addAttackers(1, behavior)
		scenario.EraChanges, scenario.Nodes[0].Attack.Start = 4, 0
		unitCounts := map[chain.Era]int{}
		scenario.script = func(r *run) {
			r.dropsMessage = func(_, _ *node, _ []byte) bool {
				graph := r.nodes[1].replica.GetCore().GetDAG()
				unitCounts[graph.Start.Era] = len(graph.GetChain(0))
				return false
			}
		}
		requireFault(t, runChecked(t, scenario), FaultKind(behavior))
		for era := chain.Era(1); era < 4; era++ {
			if expected := int(scenario.Parameters.EraRounds) / 2; unitCounts[era] < expected {
				t.Errorf("%s: an honest node has %d of its units in era %d, expected at least %d", behavior, unitCounts[era], era, expected)
			}
		}
	}
}
