package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
)

func TestRandomChangesWithHomesKeepPromises(t *testing.T) {
	t.Parallel()
	faultCounts, downstreamCount := map[FaultKind]int{}, 0
	generate := func(seed uint64) *Scenario { return GenerateChangesWithHomes(seed, 5) }
	RunSeeds(0, 24, runtime.GOMAXPROCS(0), generate, func(result *Result) bool {
		if result.Violation != nil {
			t.Errorf("seed %d: %v", result.Scenario.Seed, result.Violation)
		}
		if result.Epoch != 0 {
			for kind, count := range result.FaultCounts {
				faultCounts[kind] += count
			}
			if slices.ContainsFunc(result.Scenario.Nodes, func(spec NodeSpec) bool { return len(spec.Upstreams) != 0 }) {
				downstreamCount++
			}
		}
		return !t.Failed()
	})
	if faultCounts[FaultRunRecovered] == 0 || faultCounts[FaultMoveHome] == 0 || downstreamCount == 0 {
		t.Errorf("the runs with a change had the faults %v, and %d had upstreams, expected standbys, moves and upstreams", faultCounts, downstreamCount)
	}
}

// The two tiers are stopped while their upstream rotates its key, and run while it is removed.
func TestDownstreamObserversFollowTheirUpstreamAcrossChanges(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5)
	first := scenario.AddDownstream(0)
	second := scenario.AddDownstream(first)
	scenario.AddChange(Change{Kind: membership.RotateKey, Nodes: []int{0}, Start: 3 * time.Second})
	scenario.AddChange(Change{Kind: membership.RemoveValidator, Nodes: []int{0}, Start: 9 * time.Second})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{first, second}, Start: 2 * time.Second, Duration: 5 * time.Second}}
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
			if sender.hasUpstreams() && sender.findUpstreamIndex(receiver) < 0 && receiver.findUpstreamIndex(sender) < 0 {
				t.Fatalf("node %d sends to node %d, which is neither its upstream nor its downstream", sender.id, receiver.id)
			}
			return false
		}
	}
	if result := runChecked(t, scenario); result.Epoch != 2 || result.EpochOfferCount == 0 {
		t.Errorf("the run has ended in epoch %d after %d offers of epochs, expected epoch 2 and an offer", result.Epoch, result.EpochOfferCount)
	}
}

func TestIsolationIsCheckedAfterAChange(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5)
	scenario.AddChange(Change{Kind: membership.RemoveValidator, Nodes: []int{4}, Start: 3 * time.Second})
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{0}, Start: 6 * time.Second, Duration: noQuorumTime + 2*time.Second}}
	if result := runChecked(t, scenario); result.Epoch != 1 || result.LongIsolationCount == 0 {
		t.Errorf("%d long isolations were checked up to epoch %d, expected some, and epoch 1", result.LongIsolationCount, result.Epoch)
	}
}
