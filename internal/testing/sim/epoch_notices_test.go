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
