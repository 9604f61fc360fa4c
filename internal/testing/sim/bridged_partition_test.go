package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

// The larger side is a quorum only with the hostile validators, which reach both sides and keep the era from ending.
func TestNodesOfABridgedPartitionDoNotReportVotingWithoutFinality(t *testing.T) {
	t.Parallel()
	const maxStallTime, end = 13 * time.Second, 40 * time.Second
	scenario := NewScenario(1, 7)
	for index := range 2 {
		scenario.Nodes[index].NewBehavior = func(Environment) Behavior { return checkpointWithholder{} }
	}
	scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.SubmitInterval = 16, true, time.Second
	scenario.Faults = []Fault{
		{Kind: FaultPartition, Nodes: []int{5, 6}, Bridges: []int{0, 1}, Start: time.Second, Duration: end},
	}
	scenario.script = func(r *run) {
		// The hostile validators pass on no unit of the smaller side.
		r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
			return r.now > time.Second && sender.id >= 5 && !receiver.isHonest()
		}
		var earlierRound position
		r.runAt(end/2, func() { earlierRound = r.frontier })
		r.runAt(end, func() {
			if r.lastFinalityTime > end/4 || !r.frontier.isAfter(earlierRound) {
				t.Errorf("last final block at %s, and %+v after %+v, expected rounds without finality",
					r.lastFinalityTime, r.frontier, earlierRound)
			}
		})
		r.repeatUntil(func() bool {
			for _, subject := range r.nodes[2:] {
				if stallTime := r.now - r.lastFinalityTime; stallTime > maxStallTime && subject.state == replica.StateVoting {
					t.Errorf("validator %d is voting after %s without a final block", subject.id, stallTime)
					return true
				}
			}
			return r.now >= end
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
}
