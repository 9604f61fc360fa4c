package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Validator 0 restarts before a 50/50 partition, and receives the era's units only late in it.
func TestValidatorThatFinishesCatchUpInAMinorityDoesNotReportVoting(t *testing.T) {
	t.Parallel()
	for seed := range testutil.SelectCoverage[uint64](4, 24) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			runMinorityJoin(t, seed+1)
		})
	}
}

func runMinorityJoin(t *testing.T, seed uint64) {
	t.Helper()
	const cutTime, healTime = firstGrantTime + 5*time.Second, firstGrantTime + 35*time.Second
	const joinTime = cutTime + noQuorumTime - time.Second
	// The validator's next unit raises the thresholds of old blocks on its side, and each node logs those.
	const lateUnitDuration = 4 * time.Second
	scenario := NewScenario(seed, 8)
	scenario.Parameters.EraRounds, scenario.SubmitInterval = 128, time.Second
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{0}, Start: firstGrantTime + time.Second, Duration: 2 * time.Second},
		{Kind: FaultPartition, Nodes: []int{0, 1, 2, 3}, Start: cutTime, Duration: healTime - cutTime},
	}
	var stateAtJoin, stateAtHeal replica.State
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.dropsMessage = func(_, receiver *node, encoded []byte) bool {
			// A grant would end the era whose units the validator lacks.
			isRequest := r.now > firstGrantTime && r.now < healTime && encoded[0] == wire.KindLeaseRequest
			return isRequest || (receiver == subject && r.now > firstGrantTime && r.now < joinTime && encoded[0] == wire.KindUnitResponse)
		}
		r.runAt(joinTime, func() { stateAtJoin, r.hasLateUnits = subject.state, true })
		r.runAt(joinTime+lateUnitDuration, func() { r.hasLateUnits = false })
		r.runAt(healTime, func() { stateAtHeal = subject.state })
		r.repeatUntil(func() bool {
			if r.now > joinTime && subject.state.IsInService() {
				t.Errorf("validator 0 is in service at %s, without a quorum since %s", r.now, cutTime)
				return true
			}
			return r.now >= healTime
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
	if stateAtJoin != replica.StateCatchingUp || stateAtHeal != replica.StateNoQuorum {
		t.Errorf("validator 0 was %s and then %s, expected catching_up and no_quorum", stateAtJoin, stateAtHeal)
	}
}
