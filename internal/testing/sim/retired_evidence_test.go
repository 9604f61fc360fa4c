package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// Validator 1 is stopped during the removal. It and an observer restart after further eras.
func TestEvidenceOutlivesTheRemovalOfItsValidator(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	observer := scenario.AddJoiner()
	scenario.AddAttacker(0, Attack{Behaviors: []string{"twins"}, ForksPerRound: 2, IsOptional: true})
	scenario.AddChange(Change{Start: 5 * time.Second, Kind: membership.RemoveValidator, Nodes: []int{0}})
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{1}, Start: 4 * time.Second, Duration: 5 * time.Second},
		{Kind: FaultPowerLoss, Nodes: []int{2, observer}, Start: 14 * time.Second, Duration: time.Second},
	}
	scenario.MinDuration = 18 * time.Second
	scenario.script = func(r *run) {
		r.runAt(17*time.Second, func() {
			for _, subject := range r.nodes[1:] {
				records := subject.replica.ListRetiredEvidence()
				if len(records) != 1 || len(subject.evidence) != 0 || *records[0].GetKey(subject.view) != r.network.Validators.Keys[0] ||
					records[0].Verify(subject.view, testkit.Verifier{}) != nil {
					t.Errorf("node %d has %d retired records, and others against %v, expected only a retired one against the first key", subject.id, len(records), subject.evidence)
				}
			}
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}
