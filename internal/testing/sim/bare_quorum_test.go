package sim

import (
	"testing"
	"time"
)

// newBareQuorumScenario returns a network of which only activeCount validators remain once the era's last block is final.
// A partition splits them at that moment, so they heal without the checkpoint.
func newBareQuorumScenario(seed uint64, validatorCount, activeCount int) *Scenario {
	scenario := NewScenario(seed, validatorCount)
	scenario.Parameters.EraRounds, scenario.EraChanges = 4, 1
	for index := activeCount; index < validatorCount; index++ {
		scenario.markByzantine(index)
	}
	scenario.script = func(r *run) {
		hasEnded := false
		r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
			return hasEnded && int(max(sender.id, receiver.id)) >= activeCount
		}
		r.runWhen(func() bool { return r.finalHeight >= 4 }, func() {
			hasEnded = true
			r.addFault(Fault{Kind: FaultPartition, Nodes: listIndexes(0, activeCount/2), Duration: time.Duration(1+seed%4) * 500 * time.Millisecond})
		})
	}
	return scenario
}

// Without witness steps, 67 of 100 validators take 8 rounds.
func TestBareQuorumResumesAtEraEnd(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		seed                        uint64
		validatorCount, activeCount int
	}{{0, 4, 3}, {1, 7, 5}, {2, 13, 9}, {3, 31, 21}, {0, 100, 67}, {1, 102, 69}} {
		result := runChecked(t, newBareQuorumScenario(test.seed, test.validatorCount, test.activeCount))
		if result.ResumeRounds > 6 || result.ResumeTime > 5*time.Second {
			t.Errorf("%+v: resumed after %d rounds and %s, expected at most 6 and 5s", test, result.ResumeRounds, result.ResumeTime)
		}
	}
}
