package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The receiver's core never screens these bundles, because it has not begun or their round is early.
func TestUnusableBundleAboveTheCostLimitDisconnectsItsSender(t *testing.T) {
	t.Parallel()
	for name, isStarting := range map[string]bool{"starting receiver": true, "early round": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := NewScenario(1, 40)
			scenario.Parameters.EraRounds, scenario.StopsAtHeal = 1000, true
			scenario.AddAttacker(findLaterLeader(scenario), Attack{Behaviors: []string{"evidence_flood"}, Start: time.Second})
			scenario.MinDuration = 6 * time.Second
			bundleCount := 0
			scenario.script = func(r *run) {
				target := r.nodes[0]
				r.dropsMessage = func(sender, receiver *node, encoded []byte) bool {
					kind := encoded[0]
					if receiver == target && !sender.isHonest() && kind == wire.KindProposal {
						bundleCount++
						_, message, err := wire.Decode(r.network, encoded)
						testutil.RequireNoError(t, err)
						status, round := target.replica.GetStatus(), message.(*wire.Proposal).GetLeaderRound()
						if (status.Round == 0) != isStarting || round <= status.Round+1 {
							t.Errorf("receiver is %s in round %d, expected isStarting = %t and a round below %d",
								status.State, status.Round, isStarting, round-1)
						}
					}
					// Without units, the network stays in round 1.
					return kind == wire.KindUnits || (kind == wire.KindUnitResponse && r.now > 300*time.Millisecond) ||
						(isStarting && receiver == target && mayBeStartupResponse(encoded))
				}
			}
			counters := runChecked(t, scenario).Nodes[0].Status.Counters
			if bundleCount == 0 || counters.Penalties == 0 || counters.ProposalsHeld != 0 {
				t.Errorf("%d bundles, %d penalties and %d held proposals, expected some, some and 0",
					bundleCount, counters.Penalties, counters.ProposalsHeld)
			}
		})
	}
}

// findLaterLeader returns the last validator that is no leader in rounds 1 and 2, or 0.
func findLaterLeader(scenario *Scenario) int {
	network, _ := testkit.NewNetwork(scenario.GetWeights(), scenario.Parameters)
	leaders := schedule.New(network, network.GetEraStart(nil))
	validator := chain.ValidatorIndex(len(scenario.Nodes) - 1)
	for validator > 0 && (leaders.IsLeader(1, validator) || leaders.IsLeader(2, validator)) {
		validator--
	}
	return int(validator)
}
