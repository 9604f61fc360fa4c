package sim

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// largeValidatorCount is the smallest network that avoids full rounds and standby leaders.
const largeValidatorCount = 65

func TestLargeNetworkReplacesASilentLeaderWithoutAStandby(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, largeValidatorCount, consensus.ModePipelined)
	var silent *node
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			if silent == nil && r.getProposalRound(message) == 4 {
				silent = sender
			}
			return sender == silent && r.frontier.era == 0 && (message[0] == wire.KindShard || r.getProposalRound(message) == 4 || message[0] == wire.KindUnitResponse)
		}
	}
	result := runChecked(t, scenario)
	if result.LeaderTimeoutCount < largeValidatorCount-1 || result.StallCount != 0 {
		t.Errorf("%d timeouts and %d stalls, expected a timeout on every follower and no stall", result.LeaderTimeoutCount, result.StallCount)
	}
	if messageCount, limit := result.Traffic[wire.KindUnits].MessageCount, uint64(result.RoundCount*largeValidatorCount*5/4); messageCount > limit {
		t.Errorf("%d unit messages in %d rounds, expected at most %d", messageCount, result.RoundCount, limit)
	}
}
