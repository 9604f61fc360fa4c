package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus"
)

func TestBackupRelayReplacesStoppedLeaderWithoutBlock(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 16, consensus.ModePipelined)
	scenario.Timing.SingleLeader, scenario.Parameters.EraRounds, scenario.EraChanges = true, 64, 1
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{1, 2}, Start: time.Second, Duration: 5 * time.Second}}
	result := runChecked(t, scenario)
	bundleCount := 0
	for _, node := range result.Nodes {
		bundleCount += int(node.Status.Counters.BackupBundles)
	}
	if bundleCount == 0 || int(result.Height)+bundleCount > result.RoundCount || result.StallCount != 0 {
		t.Errorf("%d backup bundles, %d blocks and %d stalls in %d rounds, expected some bundles, no block in their rounds and no stall",
			bundleCount, result.Height, result.StallCount, result.RoundCount)
	}
}

func TestSingleLeaderSurvivesHostileMix(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		scenario := GenerateHostileMix(seed, 30)
		scenario.Timing.SingleLeader = true
		runChecked(t, scenario)
	}
}
