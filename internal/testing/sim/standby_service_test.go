package sim

import (
	"testing"
	"time"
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
