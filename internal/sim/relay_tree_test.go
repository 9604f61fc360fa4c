package sim

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

const treeValidatorCount = 100

func newTreeScenario() *Scenario {
	scenario := NewScenario(1, treeValidatorCount, consensus.ModePipelined)
	scenario.Timing.RelayTree = true
	return scenario
}

func TestRelayTreeSendsOneCopyToEachValidator(t *testing.T) {
	t.Parallel()
	result := runChecked(t, newTreeScenario())
	var broadcastCount uint64
	for _, node := range result.Nodes {
		broadcastCount += node.Status.Counters.TreeBroadcasts
	}
	copyCount := result.Traffic[wire.KindShard].MessageCount
	if copyCount == 0 || copyCount > broadcastCount*(treeValidatorCount-1) || result.LeaderTimeoutCount != 0 {
		t.Errorf("%d copies of %d tree broadcasts and %d timeouts, expected at most one copy per peer and no timeout", copyCount, broadcastCount, result.LeaderTimeoutCount)
	}
}

func TestLeavesOfWithholdingInnerNodesFetch(t *testing.T) {
	t.Parallel()
	scenario := newTreeScenario()
	for index := range 5 {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"withhold_relay"}})
	}
	if result := runChecked(t, scenario); result.FetchedUnitCount == 0 {
		t.Error("no unit was fetched, expected fetches by the leaves")
	}
}
