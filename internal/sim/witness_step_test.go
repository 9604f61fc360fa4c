package sim

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

func TestWitnessStepFinalizesWithTwoBroadcastsPerRound(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{4, 100} {
		scenario := NewScenario(1, validatorCount, consensus.ModePipelined)
		scenario.Timing.WitnessStep = true
		result := runChecked(t, scenario)
		var bundleCount, proposalCount uint64
		for _, node := range result.Nodes {
			bundleCount += node.Status.Counters.WitnessBundles
			proposalCount += node.Status.Counters.Proposals
		}
		// The last proposal of an era, and of the run, may have no witness step.
		if bundleCount == 0 || bundleCount+uint64(result.Era)+1 < proposalCount || result.LeaderTimeoutCount+result.StallCount != 0 {
			t.Errorf("%d validators: %d witness bundles for %d proposals, %d timeouts and %d stalls, expected one bundle each and neither of the others",
				validatorCount, bundleCount, proposalCount, result.LeaderTimeoutCount, result.StallCount)
		}
		if validatorCount == 100 && result.Traffic[wire.KindProposal].MessageCount >= bundleCount*uint64(validatorCount)/2 {
			t.Errorf("%d direct messages for %d witness bundles, expected relays", result.Traffic[wire.KindProposal].MessageCount, bundleCount)
		}
	}
}

func TestWitnessStepSurvivesHostileMix(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		scenario := GenerateHostileMix(seed, 30)
		scenario.Timing.WitnessStep = true
		runChecked(t, scenario)
	}
}
