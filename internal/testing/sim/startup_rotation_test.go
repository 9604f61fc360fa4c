package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
)

func TestValidatorWithoutAStartupQuorumRotatesItsLogAndRejoins(t *testing.T) {
	t.Parallel()
	const healTime = 60 * time.Second
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 16, healTime+20*time.Second, true
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: 2 * time.Second, Duration: time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			return r.now > 2*time.Second && r.now < healTime && (sender == subject || receiver == subject) &&
				((sender.id != 0 && receiver.id != 0) || message[0] == replica.KindRelayedMessage)
		}
		r.runAt(healTime-time.Second, func() {
			status, logEra := subject.getStatus(), subject.replica.GetCore().GetDAG().Start.Era
			if era := r.nodes[0].getStatus().Era; status.State == replica.StateVoting || era < 6 || logEra+3 < era {
				t.Errorf("validator 3 is %s with the log of era %d in era %d, expected no vote and a recent log", status.State, logEra, era)
			}
		})
	}
	if status := runChecked(t, scenario).Nodes[3].Status; status.State != replica.StateVoting {
		t.Errorf("validator 3 is %s after its links opened: %s", status.State, status.Reason)
	}
}
