package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The quorum needs validator 3, which has direct links to a quorum but none to validator 2.
func TestCopiedHomeGetsAnInventoryThroughARelay(t *testing.T) {
	t.Parallel()
	const end = 30 * time.Second
	scenario := newRebuildScenario(1, 4)
	scenario.Nodes[3].Weight, scenario.StopsAtHeal = 2, true
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{3}, Bridges: []int{0, 1}, Start: time.Second, Duration: end}}
	var status replica.Status
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.runAt(3*time.Second, func() { subject.restoreDisk(subject.disk.CopyFiles()) })
		r.runAt(end, func() { status = subject.getStatus() })
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
	if status.State != replica.StateVoting {
		t.Errorf("validator 3 is %s: %s", status.State, status.Reason)
	}
}

// Only validator 0 has an inbound port.
func TestKnownIssueFewInboundPortsInterruptFinality(t *testing.T) {
	t.Parallel()
	const validatorCount, end = 10, 70 * time.Second
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.SubmitInterval = 256, true, 0
	for index := 1; index < validatorCount; index++ {
		scenario.Faults = append(scenario.Faults,
			Fault{Kind: FaultPartition, Nodes: []int{index}, Bridges: []int{0}, Start: time.Second, Duration: end})
	}
	var stateError error
	scenario.script = func(r *run) {
		r.repeatUntil(func() bool {
			for _, subject := range r.nodes {
				if r.now > 20*time.Second && subject.state == replica.StateNoQuorum {
					stateError = fmt.Errorf("validator %d is in no_quorum at %s, at height %d", subject.id, r.now, r.finalHeight)
				}
			}
			return r.now >= end
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
	testutil.ExpectFailure(t, "validators that are connected only through one other report no_quorum", func() error { return stateError })
}
