package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The first violation is the halt of the damaged node. A reported wrong outcome would precede it as CheckOrder.
func TestNodeWithDamagedStateHaltsBeforeItReportsAnOutcome(t *testing.T) {
	t.Parallel()
	for _, rules := range []chain.RulesVersion{chain.RulesVersion0, chain.LatestRulesVersion} {
		for _, threshold := range []chain.Percent{10, chain.NetworkThreshold} {
			scenario := newLongEraScenario(4)
			scenario.Parameters.Rules, scenario.Nodes[3].Threshold = rules, threshold
			scenario.script = func(r *run) {
				r.runAt(time.Second, func() {
					r.nodes[3].application.DamageState("payment")
					r.nodes[0].application.Submit("payment")
				})
			}
			violation := Run(scenario, Options{}).Violation
			if violation == nil || violation.Check != CheckHalt || !strings.HasPrefix(violation.Detail, "node 3:") {
				t.Errorf("rules version %d, threshold %d: violation is %v, expected a halt of node 3",
					rules, threshold, violation)
			}
		}
	}
}
