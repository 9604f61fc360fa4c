package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
)

func TestValidatorOfAHaltedChainFetchesLostBlocks(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.AddChange(Change{Start: 2 * time.Second, Kind: membership.Halt})
	scenario.Faults = []Fault{{Kind: FaultWipeBlocks, Nodes: []int{3}, Start: 8 * time.Second, Duration: time.Second}}
	scenario.StopsAtHeal, scenario.MinDuration = true, 20*time.Second
	result := runChecked(t, scenario)
	requireEpoch(t, result, 1)
	requireFault(t, result, FaultWipeBlocks)
	if status, expected := result.Nodes[3].Status, fmt.Sprint("governance has halted the chain at block ", result.Height); status.Reason != expected {
		t.Errorf("the validator is %s (%s), expected %q", status.State, status.Reason, expected)
	}
}
