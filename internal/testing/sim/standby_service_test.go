package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/signing"
)

func TestNewStandbyRelaysItsQueryToAnUnreachableHolder(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.Parameters.EraRounds = 400
	second := scenario.AddSecondHome(0)
	scenario.Faults = append(scenario.Faults,
		Fault{Kind: FaultPartition, Nodes: []int{second}, Bridges: []int{0, 1, 2}, Start: time.Second, Duration: 12 * time.Second})
	scenario.script = func(r *run) {
		subject := r.nodes[second]
		r.runAt(5*time.Second, func() { subject.startSecondHome(FaultRunStandby) })
		r.runAt(12*time.Second, func() {
			if subject.links[3].connectionID != 0 || r.nodes[1].findPeerNode(0) == subject {
				t.Fatal("expected a standby without a connection to validator 3")
			}
			if status := subject.getStatus(); !status.State.IsInService() {
				t.Errorf("the state of the standby is %s, expected service", status.State)
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}

// Validator 0 restarts after a failover, and cannot tell its home from a disk image. Its successor completes the quorum of its barrier.
func TestFormerHolderServesClientsWhileItsSuccessorCompletesTheQuorum(t *testing.T) {
	t.Parallel()
	const stopTime, startTime, checkTime = 8 * time.Second, 18 * time.Second, 22 * time.Second
	for name, test := range map[string]struct {
		rules               chain.RulesVersion
		isCutOff, mustServe bool
	}{
		"the successor responds":   {rules: chain.RulesVersion3, mustServe: true},
		"the successor is cut off": {rules: chain.RulesVersion3, isCutOff: true},
		"rules version 2":          {rules: chain.RulesVersion2},
	} {
		scenario := newRebuildScenario(1, 4)
		scenario.Parameters.EraRounds, scenario.Parameters.Rules, scenario.AnnouncedRules = 400, test.rules, test.rules
		successor := scenario.addStandbys(0)[0]
		scenario.Faults = append(scenario.Faults,
			Fault{Kind: FaultKill, Nodes: []int{0}, Start: stopTime, Duration: startTime - stopTime},
			Fault{Kind: FaultKill, Nodes: []int{3}, Start: startTime - time.Second, Duration: 6 * time.Second})
		if test.isCutOff {
			scenario.Faults = append(scenario.Faults, Fault{Kind: FaultDropOutbound, Nodes: []int{successor}, Start: startTime, Duration: 5 * time.Second})
		}
		scenario.StopsAtHeal = true
		scenario.script = func(r *run) {
			r.runAt(checkTime, func() {
				subject := r.nodes[0]
				if role := r.nodes[successor].getStatus().Lease.Role; role != signing.StateHolder {
					t.Errorf("%s: the successor has the role %s, expected %s", name, role, signing.StateHolder)
				}
				if state := subject.getStatus().State; state.IsInService() != test.mustServe || subject.continuity.AllowsFinalHeight() != test.mustServe {
					t.Errorf("%s: the state is %s with continuity %d, expected service: %t", name, state, subject.continuity, test.mustServe)
				}
			})
		}
		requireFault(t, runChecked(t, scenario), FaultKill)
	}
}
