package sim

import (
	"testing"
	"time"
)

// runFlood returns the result of an honest node after 4 s in which 2 of 15 validators run behavior.
func runFlood(t *testing.T, behavior string) NodeResult {
	t.Helper()
	scenario := NewScenario(1, 15).addAttackers(2, behavior)
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 1000, attackStart+4*time.Second, true
	result := runChecked(t, scenario)
	requireFault(t, result, FaultKind(behavior))
	return result.Nodes[14]
}

func TestFloodOfValidSignaturesStaysInsideTheWorkBudget(t *testing.T) {
	t.Parallel()
	// Each attacker has 1,212 saved tokens and gains 600 a second. The honest units take under 5,000 checks.
	const maxCheckCount = 2*(1212+5*600) + 5000
	for _, behavior := range []string{"evidence_flood", "signature_flood"} {
		counters := runFlood(t, behavior).Status.Counters
		if counters.SignaturesChecked > maxCheckCount || counters.MessagesOverBudget+counters.Penalties == 0 {
			t.Errorf("%s: %d checks, %d dropped messages and %d penalties, expected at most %d checks, and drops or penalties",
				behavior, counters.SignaturesChecked, counters.MessagesOverBudget, counters.Penalties, maxCheckCount)
		}
	}
}

func TestShardsWithNewRootsAreChargedToTheirLeader(t *testing.T) {
	t.Parallel()
	views := runFlood(t, "shard_flood").Views
	if views[0].BudgetUsage < 0.2 || views[2].BudgetUsage > 0.05 {
		t.Errorf("an attacker has used %.2f of its budget and an honest validator %.2f, expected over 0.2 and under 0.05",
			views[0].BudgetUsage, views[2].BudgetUsage)
	}
}
