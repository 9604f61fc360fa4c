package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// The near site is a quorum, so the units of the other sites arrive many rounds late. Pauses make those
// validators finalize several blocks at once.
func TestDistantValidatorsAddTheirWeightToCertificates(t *testing.T) {
	t.Parallel()
	const duration, maxLag = 20 * time.Second, 128
	for _, delay := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			scenario := NewScenario(1, 10)
			scenario.Parameters, scenario.Timing = chain.GetDefaultParameters(), consensus.GetDefaultTiming()
			scenario.MinDuration, scenario.EraChanges, scenario.SubmitInterval = duration, 0, 5*time.Millisecond
			scenario.Jitter, scenario.MaxJobDelay = 10*time.Millisecond, 2*time.Millisecond
			scenario.SiteDelays = [][]time.Duration{{0, delay, delay / 2}, {delay, 0, delay}, {delay / 2, delay, 0}}
			observer := scenario.Nodes[0]
			observer.Weight = 0
			scenario.Nodes = append(scenario.Nodes, observer)
			scenario.Nodes[7].Site, scenario.Nodes[8].Site, scenario.Nodes[9].Site = 1, 1, 2
			for index := range 70 {
				scenario.Faults = append(scenario.Faults, Fault{
					Kind: FaultPause, Nodes: []int{7 + index%3}, Start: time.Duration(index) * 270 * time.Millisecond, Duration: 250 * time.Millisecond,
				})
			}
			scenario.script = func(r *run) {
				r.repeatUntil(func() bool {
					for _, subject := range []*node{r.nodes[0], r.nodes[10]} {
						height, certified := subject.heights[chain.NetworkThreshold], subject.certifiedHeights[chain.MaxThreshold]
						if min(certified, subject.heights[chain.MaxThreshold])+maxLag < height {
							t.Errorf("at %s: node %d has height %d, but a certificate of 66%% only for height %d", r.now, subject.id, height, certified)
							return true
						}
					}
					return r.now >= duration
				})
			}
			result := runChecked(t, scenario)
			requireFault(t, result, FaultPause)
			if height := result.Nodes[0].Status.FinalizedHeight; height < 2*maxLag {
				t.Errorf("the chain has height %d, expected at least %d", height, 2*maxLag)
			}
		})
	}
}

func TestValidatorThatOnlyFollowsRotatesItsLog(t *testing.T) {
	t.Parallel()
	const end = 60 * time.Second
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 64, end, true
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: time.Second, Duration: 10 * time.Second}}
	followedEras := map[chain.Era]bool{}
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.dropsMessage = func(_, receiver *node, message []byte) bool {
			return receiver == subject && r.now > time.Second && wire.IsBoundToEra(message[0])
		}
		r.repeatUntil(func() bool {
			if status := subject.getStatus(); status.State == replica.StateObserving {
				followedEras[status.Era] = true
				if logEra := subject.replica.GetCore().GetDAG().Start.Era; logEra+1 < status.Era {
					t.Errorf("the log is that of era %d in era %d", logEra, status.Era)
					return true
				}
			}
			return r.now >= end
		})
	}
	if runChecked(t, scenario); len(followedEras) < 3 {
		t.Errorf("the validator followed %d eras, expected at least 3", len(followedEras))
	}
}

// Summits count banned weight, and the last units of a validator that stops before it names their block.
func TestObserverReachesEveryThresholdThatAValidatorReports(t *testing.T) {
	t.Parallel()
	const end = 10 * time.Second
	for _, isBanned := range []bool{true, false} {
		t.Run(fmt.Sprint("isBanned=", isBanned), func(t *testing.T) {
			scenario := NewScenario(1, 4)
			observer := scenario.Nodes[0]
			observer.Weight = 0
			scenario.Nodes, scenario.MinDuration = append(scenario.Nodes, observer), end
			if isBanned {
				scenario.AddAttacker(3, Attack{Behaviors: []string{"fork_bomb"}, ForksPerRound: 2})
			} else {
				scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: end / 4, Duration: end}}
			}
			var reported, certified, observed chain.FinalHeights
			scenario.script = func(r *run) {
				r.runAt(end/2, func() { reported = r.nodes[0].heights })
				r.runAt(end, func() { certified, observed = r.nodes[0].certifiedHeights, r.nodes[4].heights })
			}
			runChecked(t, scenario)
			// Three of four validators certify 41%.
			if reported[41] <= certified[42] {
				t.Fatalf("validator 3 signed until height %d, expected less than %d", certified[42], reported[41])
			}
			for threshold, height := range reported {
				if min(certified[threshold], observed[threshold]) < height {
					t.Fatalf("height %d is final at %d%%, but such certificates end at height %d, and the observer has height %d",
						height, threshold, certified[threshold], observed[threshold])
				}
			}
		})
	}
}
