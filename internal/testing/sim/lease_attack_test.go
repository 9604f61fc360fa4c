package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/leases"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// testLeaseAttacks has two-fifteenths of the validators request a lease in every era and censor all other
// requests. Meanwhile three validators restart in turn, and then just over a sixth returns together.
func testLeaseAttacks(t *testing.T, validatorCount int) {
	const maxReturnTime = 10 * time.Second
	hostileCount, returningCount := validatorCount*2/15, validatorCount/6+1
	scenario := NewScenario(1, validatorCount).addAttackers(hostileCount, "lease_flood", "lease_censor")
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval, scenario.EraChanges = 2048, 1024, 0
	restarts := [][]int{{hostileCount}, {hostileCount + 1}, {hostileCount + 2}, listIndexes(validatorCount-returningCount, returningCount)}
	var lastLeases []chain.Lease
	var lastEra chain.Era
	var lastTime time.Duration
	forwardCounts := make([]int, validatorCount)
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, encoded []byte) bool {
			if request := r.decodeLeaseRequest(encoded); request != nil && sender.isHonest() && int(request.Validator) != int(sender.id) {
				forwardCounts[sender.id]++
			}
			return false
		}
		isVoting := func(indexes []int) bool {
			for _, index := range indexes {
				if !r.nodes[index].isRunning() || r.nodes[index].state != replica.StateVoting {
					return false
				}
			}
			return true
		}
		var restartNext func()
		restartNext = func() {
			if len(restarts) == 0 {
				lastLeases = r.nodes[hostileCount].replica.GetCore().GetDAG().Start.Leases
				lastEra, lastTime = r.frontier.era, r.now
				return
			}
			indexes, startTime := restarts[0], r.now+time.Second
			restarts = restarts[1:]
			r.addFault(Fault{Kind: FaultKill, Nodes: indexes, Duration: time.Second})
			r.runWhen(func() bool { return r.now > startTime && isVoting(indexes) }, func() {
				if r.now > startTime+maxReturnTime {
					t.Errorf("%d validators voted %s after their start, expected at most %s", len(indexes), r.now-startTime, maxReturnTime)
				}
				restartNext()
			})
		}
		r.runWhen(func() bool {
			return r.frontier.era > 0 && isVoting(listIndexes(hostileCount, validatorCount-hostileCount))
		}, restartNext)
	}
	result := runChecked(t, scenario)
	for _, kind := range []FaultKind{FaultKill, "lease_flood", "lease_censor"} {
		requireFault(t, result, kind)
	}
	t.Logf("%d lease request messages in %s", result.Traffic[wire.KindLeaseRequest].MessageCount, result.Duration)
	if count, maxCount := slices.Max(forwardCounts), 2*int(result.Duration/time.Second+2); count == 0 || count > maxCount {
		t.Errorf("an honest validator forwarded %d requests, expected 1 to %d", count, maxCount)
	}
	if maxEra := 1 + chain.Era(lastTime/leases.MinEraDuration); lastEra > maxEra {
		t.Errorf("era %d had begun after %s, expected at most era %d", lastEra, lastTime, maxEra)
	}
	if lease := lastLeases[0]; lease.FirstEra < 4 || lease.MaxRules <= chain.LatestRulesVersion {
		t.Errorf("a hostile lease is %+v, expected a hostile request that was granted in era 4 or later", lease)
	}
}

func TestRestartsSucceedUnderHostileLeaseRequestsAndCensorship(t *testing.T) {
	t.Parallel()
	testLeaseAttacks(t, 30)
}

func TestLongLeaseAttacksAt300Validators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	testLeaseAttacks(t, 300)
}
