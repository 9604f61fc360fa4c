package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

func TestChangeCostsFewEpochNoticesPerValidator(t *testing.T) {
	t.Parallel()
	const validatorCount, maxNoticesPerValidator = 32, 4
	scenario := NewLatencyScenario("steady", 1, validatorCount, time.Second)
	scenario.AddChange(Change{Start: 2 * time.Second, Kind: membership.SetWeight, Nodes: []int{0}, Value: 2})
	result := measureChecked(t, scenario, time.Second).Result
	requireEpoch(t, result, 1)
	if count := result.Traffic[transport.KindEpochs+1].MessageCount; count > validatorCount*maxNoticesPerValidator {
		t.Errorf("%d validators have sent %d epoch notices, expected at most %d each", validatorCount, count, maxNoticesPerValidator)
	}
}

// The observer has no block, so it sends only catch-up requests, which make no validator repeat its notice.
func TestObserverQueriesTheEpochAfterALostNotice(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	observer := scenario.AddJoiner()
	scenario.SubmitInterval = 0
	scenario.Changes = []Change{{Start: time.Hour, Kind: membership.Halt}}
	scenario.Faults = []Fault{{Kind: FaultDropInbound, Nodes: []int{observer}, Duration: 6 * time.Second}}
	scenario.MinDuration, scenario.StopsAtHeal = 12*time.Second, true
	scenario.script = func(r *run) {
		r.runAt(time.Second, func() {
			change := Change{Kind: membership.SetParameter, Name: "era_rounds", Value: 6}
			r.nodes[0].submitChange(r.buildChange(change))
		})
		r.runAt(scenario.MinDuration-time.Millisecond, func() {
			if subject := r.nodes[observer]; subject.view.Epoch != 1 || !subject.state.IsInService() {
				t.Errorf("the observer is %s in epoch %d, expected service in epoch 1", subject.state, subject.view.Epoch)
			}
		})
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultDropInbound)
	requireEpoch(t, result, 1)
}

// Validator 0 restarts in epoch 1. Validator 4 is still in epoch 0, so it states none, and its distances cover the earlier set.
func TestValidatorThatStatesNoEpochCountsAsInEpochZero(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	joiner := scenario.AddJoiner()
	scenario.AddChange(Change{Start: 2 * time.Second, Kind: membership.AddValidator, Nodes: []int{joiner}, Value: 1})
	scenario.Faults = []Fault{
		// A dial of the new validator would bring the epoch.
		{Kind: FaultPartition, Nodes: []int{joiner}, Bridges: []int{0, 1, 2, 3, 5, 6}, Start: time.Second, Duration: 8 * time.Second},
		{Kind: FaultDropInbound, Nodes: []int{4}, Start: time.Second, Duration: 8 * time.Second},
		{Kind: FaultKill, Nodes: []int{0}, Start: 6 * time.Second, Duration: 100 * time.Millisecond},
	}
	scenario.script = func(r *run) {
		r.runAt(8*time.Second, func() {
			receiver, sender := r.nodes[0], r.nodes[4]
			if receiver.view.Epoch != 1 || sender.view.Epoch != 0 || receiver.links[sender.id].connectionID == 0 {
				t.Fatalf("the nodes are in the epochs %d and %d, expected 1 and 0, and a connection", receiver.view.Epoch, sender.view.Epoch)
			}
			r.sendMessage(sender, receiver, append([]byte{transport.FirstOptionalKind + 16}, make([]byte, 7)...))
		})
	}
	requireEpoch(t, runChecked(t, scenario), 1)
}
