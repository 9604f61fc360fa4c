package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// Validator 0 withholds its units from the restart of validator 2 on, so the quorum needs validator 2.
func TestSingleUnitResponsesDoNotStallARestartedValidator(t *testing.T) {
	t.Parallel()
	const stopTime, restartTime, maxResumption = 3 * time.Second, 14 * time.Second, 10 * time.Second
	attackedCount := 0
	for seed := range uint64(16) {
		scenario := NewScenario(seed, 4)
		scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval, scenario.EraChanges = 512, 256, 0
		scenario.SubmitInterval = 20 * time.Millisecond
		scenario.AddAttacker(0, Attack{Behaviors: []string{"single_unit_responses"}, Start: restartTime - time.Second})
		// The attacker may get no request.
		scenario.Nodes[0].Attack = nil
		scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{2}, Start: stopTime, Duration: restartTime - stopTime}}
		scenario.script = func(r *run) {
			r.dropsMessage = func(sender, receiver *node, message []byte) bool {
				isForRequester := receiver.id == 2 && message[0] != wire.KindUnits
				return sender.id == 0 && r.now > restartTime-time.Second && !isForRequester
			}
			r.runAt(restartTime, func() {
				stalledHeight := r.finalHeight
				r.runWhen(func() bool { return r.finalHeight > stalledHeight+2 }, func() {
					attackedCount += int(min(1, r.nodes[0].attackStats.Actions.Load()))
					if r.now > restartTime+maxResumption {
						t.Errorf("seed %d: finality resumed after %s, expected at most %s", seed, r.now-restartTime, maxResumption)
					}
				})
			})
		}
		runChecked(t, scenario)
	}
	if attackedCount == 0 {
		t.Error("the attacker got no unit request in any run")
	}
}
