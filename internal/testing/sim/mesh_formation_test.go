package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// After a power loss, the validators return one after another, so that the first ones lack a quorum for over 4 s.
func TestSlowlyConnectingValidatorsSendNoRelayedQueriesOrShortages(t *testing.T) {
	t.Parallel()
	const validatorCount, lossTime, stagger = 30, firstGrantTime + time.Second, 220 * time.Millisecond
	const kindLinkShortage = transport.FirstOptionalKind + 59
	scenario := NewScenario(1, validatorCount)
	for index := range validatorCount {
		scenario.Faults = append(scenario.Faults, Fault{
			Kind: FaultPowerLoss, Nodes: []int{index}, Start: lossTime, Duration: time.Second + time.Duration(index)*stagger,
		})
	}
	counts := map[wire.Kind]int{}
	scenario.script = func(r *run) {
		r.dropsMessage = func(_, _ *node, encoded []byte) bool {
			if r.now > lossTime+time.Second && r.now < lossTime+time.Second+validatorCount*2/3*stagger {
				counts[encoded[0]]++
			}
			return false
		}
	}
	requireFault(t, runChecked(t, scenario), FaultPowerLoss)
	if counts[wire.KindStartupQuery] == 0 || counts[replica.KindRelayedMessage] != 0 || counts[kindLinkShortage] != 0 {
		t.Errorf("the validators sent %d direct queries, %d relayed messages and %d shortages, expected only direct queries",
			counts[wire.KindStartupQuery], counts[replica.KindRelayedMessage], counts[kindLinkShortage])
	}
}
