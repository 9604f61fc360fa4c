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

// After a power loss, the first requests of half of the validators are lost. The holders of the next era would be no quorum.
func TestEraOfAResumptionEndsWithLeasesForAllActiveValidators(t *testing.T) {
	t.Parallel()
	const validatorCount, lossTime = 10, firstGrantTime + 3*time.Second
	scenario := newLongEraScenario(validatorCount)
	scenario.Faults = []Fault{{Kind: FaultPowerLoss, Nodes: listIndexes(0, validatorCount), Start: lossTime, Duration: time.Second}}
	firstRequestTimes, droppedCount, grantCount := map[*node]time.Duration{}, 0, 0
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, encoded []byte) bool {
			if r.now < lossTime || sender.id%2 == 0 || r.decodeLeaseRequest(encoded) == nil {
				return false
			}
			if firstRequestTimes[sender] == 0 {
				firstRequestTimes[sender] = r.now
			}
			if r.now > firstRequestTimes[sender] {
				return false
			}
			droppedCount++
			return true
		}
		r.runAt(lossTime, func() {
			nextEra := r.frontier.era + 1
			r.runWhen(func() bool {
				return r.nodes[0].isRunning() && r.nodes[0].replica.GetCore().GetDAG().Start.Era == nextEra
			}, func() {
				for _, lease := range r.nodes[0].replica.GetCore().GetDAG().Start.Leases {
					if lease.FirstEra == nextEra {
						grantCount++
					}
				}
			})
		})
	}
	if runChecked(t, scenario); droppedCount == 0 || grantCount != validatorCount {
		t.Errorf("the era granted %d leases after %d lost requests, expected %d after some", grantCount, droppedCount, validatorCount)
	}
}

func TestReturningValidatorBlocksABannedOneBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	const validatorCount, killTime, downtime = 7, firstGrantTime, 6 * time.Second
	scenario := NewScenario(1, validatorCount)
	scenario.AddAttacker(0, Attack{Behaviors: []string{"fork_bomb"}, Accomplices: []int{0}, ForksPerRound: validatorCount, Start: killTime + time.Second})
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{1}, Start: killTime, Duration: downtime}}
	const checkTime = killTime + downtime + time.Second
	droppedCount, isBlocked := 0, false
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, receiver *node, encoded []byte) bool {
			isCatchUpResponse := encoded[0] >= transport.FirstCatchUpResponseKind && encoded[0] < transport.FirstOptionalKind
			if receiver != r.nodes[1] || r.now > checkTime || (!isCatchUpResponse && sender != r.nodes[0]) {
				return false
			}
			droppedCount++
			return true
		}
		r.runAt(checkTime, func() { isBlocked = r.nodes[1].links[0].isBlocked && r.nodes[1].state == replica.StateCatchingUp })
	}
	if requireFault(t, runChecked(t, scenario), "fork_bomb"); droppedCount == 0 || !isBlocked {
		t.Errorf("after %d dropped messages, the equivocator is blocked during the catch-up: %t, expected true after some", droppedCount, isBlocked)
	}
}
