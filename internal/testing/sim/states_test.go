package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// newObservedScenario returns four validators and an observer, which is node 4.
func newObservedScenario(duration time.Duration) *Scenario {
	scenario := NewScenario(1, 4)
	observer := scenario.Nodes[0]
	observer.Weight = 0
	scenario.Nodes, scenario.MinDuration, scenario.StopsAtHeal = append(scenario.Nodes, observer), duration, true
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval = 256, 1024
	return scenario
}

// checkDuring fails the test if checkRun fails between start and end.
func (r *run) checkDuring(t *testing.T, start, end time.Duration, checkRun func() error) {
	r.runAt(start, func() {
		r.repeatUntil(func() bool {
			err := checkRun()
			if err != nil {
				t.Errorf("at %s: %v", r.now, err)
			}
			return err != nil || r.now >= end
		})
	})
}

func (r *run) requireStateDuring(t *testing.T, index int, expected replica.State, start, end time.Duration) {
	r.checkDuring(t, start, end, func() error {
		if status := r.nodes[index].getStatus(); status.State != expected {
			return fmt.Errorf("node %d is %s (%s), expected %s", index, status.State, status.Reason, expected)
		}
		return nil
	})
}

// Validator 3 follows certified blocks. Then only validator 2 is left, which awaits its start-up quorum.
func TestFollowingValidatorStopsServingWithoutAQuorum(t *testing.T) {
	t.Parallel()
	const lossTime, end = 40 * time.Second, 70 * time.Second
	scenario := newObservedScenario(end)
	scenario.Nodes[3].Latency = 400 * time.Millisecond
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{3}, Duration: 33 * time.Second},
		{Kind: FaultKill, Nodes: []int{0, 1}, Start: lossTime, Duration: end - lossTime},
		{Kind: FaultKill, Nodes: []int{2}, Start: lossTime - time.Second, Duration: 100 * time.Millisecond},
	}
	for index, weight := range []int{100, 100, 1, 1} {
		scenario.Nodes[index].Weight = chain.Weight(weight)
	}
	scenario.script = func(r *run) {
		r.requireStateDuring(t, 3, replica.StateObserving, lossTime, lossTime)
		r.checkDuring(t, lossTime+10*time.Second, end, func() error {
			if state := r.nodes[3].state; state != replica.StateCatchingUp && state != replica.StateNoQuorum {
				return fmt.Errorf("validator 3 is %s without a quorum", state)
			}
			return nil
		})
	}
	runChecked(t, scenario)
}

// Pushes alone do not show how old their blocks are.
func TestObserverWithoutResponsesToItsPollsIsNotReady(t *testing.T) {
	t.Parallel()
	const faultTime, end, kindPollResponse = 3 * time.Second, 15 * time.Second, transport.FirstCatchUpResponseKind + 1
	scenario := newObservedScenario(end)
	scenario.script = func(r *run) {
		r.dropsMessage = func(_, _ *node, encoded []byte) bool { return r.now > faultTime && encoded[0] == kindPollResponse }
		r.requireStateDuring(t, 4, replica.StateObserving, faultTime, faultTime)
		r.requireStateDuring(t, 4, replica.StateNoQuorum, faultTime+6*time.Second, end)
	}
	runChecked(t, scenario)
}

func TestShortOutagesAreNoFailedTrials(t *testing.T) {
	t.Parallel()
	const outageDuration = 7 * time.Second
	for _, kind := range []FaultKind{FaultPartition, FaultPause} {
		for gap := time.Second; gap <= 4*time.Second; gap += time.Second {
			scenario, healTime := newObservedScenario(0), time.Second
			scenario.Parameters.EraRounds = 32
			for range 4 {
				scenario.Faults = append(scenario.Faults, Fault{Kind: kind, Nodes: []int{3}, Start: healTime + gap, Duration: outageDuration})
				healTime += gap + outageDuration
			}
			scenario.MinDuration = healTime + 8*time.Second
			scenario.script = func(r *run) {
				r.requireStateDuring(t, 3, replica.StateVoting, healTime+6*time.Second, scenario.MinDuration)
			}
			requireFault(t, runChecked(t, scenario), kind)
		}
	}
}

func TestLongIdleRoundsGiveNoFalseStates(t *testing.T) {
	t.Parallel()
	const start, end = 25 * time.Second, 90 * time.Second
	scenario := newObservedScenario(end)
	scenario.Timing.IdleRound, scenario.SubmitInterval = 10*time.Second, 0
	scenario.script = func(r *run) {
		r.requireStateDuring(t, 4, replica.StateObserving, start, end)
		r.requireStateDuring(t, 0, replica.StateVoting, start, end)
		r.checkDuring(t, start, end, func() error {
			for index, view := range r.nodes[0].replica.GetValidatorViews(r.now) {
				if view.IsSilent {
					return fmt.Errorf("validator %d counts as not signing", index)
				}
			}
			return nil
		})
	}
	runChecked(t, scenario)
}

func TestObserverThatRestartsInAStallReportsItsDuration(t *testing.T) {
	t.Parallel()
	const restartTime, end = 10 * time.Second, 30 * time.Second
	for _, killed := range [][]int{{0, 1}, {0, 1, 2}} {
		scenario := newObservedScenario(end)
		scenario.Faults = []Fault{
			{Kind: FaultKill, Nodes: killed, Start: 3 * time.Second, Duration: end},
			{Kind: FaultKill, Nodes: []int{4}, Start: restartTime - time.Second, Duration: time.Second},
		}
		scenario.script = func(r *run) {
			r.checkDuring(t, restartTime, end, func() error {
				if r.nodes[4].getStatus().State == replica.StateObserving {
					return fmt.Errorf("the observer is ready without the validators %v", killed)
				}
				return nil
			})
			r.runAt(restartTime+15500*time.Millisecond, func() {
				if status := r.nodes[4].getStatus(); status.State != replica.StateNoQuorum || !strings.Contains(status.Reason, "for 15s") {
					t.Errorf("the observer is %s (%s), expected no_quorum for 15s", status.State, status.Reason)
				}
			})
		}
		runChecked(t, scenario)
	}
}

func TestObserverReportsActiveAndFaultyWeight(t *testing.T) {
	t.Parallel()
	const attackTime = 20 * time.Second
	scenario := newObservedScenario(30 * time.Second)
	scenario.Nodes[3].Latency = 50 * time.Millisecond
	scenario.AddAttacker(2, Attack{Behaviors: []string{"fork_bomb"}, ForksPerRound: 2, Start: attackTime})
	scenario.script = func(r *run) {
		r.checkDuring(t, 5*time.Second, attackTime, func() error {
			for index, view := range r.nodes[4].replica.GetValidatorViews(r.now) {
				if !view.IsActive {
					return fmt.Errorf("the observer counts validator %d as missing", index)
				}
			}
			return nil
		})
	}
	if status := runChecked(t, scenario).Nodes[4].Status; status.FaultyWeight != 1 || status.ActiveWeight != 3 {
		t.Errorf("the observer has faulty weight %d and active weight %d, expected 1 and 3", status.FaultyWeight, status.ActiveWeight)
	}
}

// Validators 3 to 6 exchange no messages, as if none of them had an inbound port.
func TestRestartedValidatorReachesAQuorumThroughRelays(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 256, 40*time.Second, true
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{6}, Start: 9 * time.Second, Duration: time.Second}}
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
			return r.now > 3*time.Second && sender.id >= 3 && receiver.id >= 3
		}
	}
	if status := runChecked(t, scenario).Nodes[6].Status; status.State != replica.StateVoting {
		t.Errorf("validator 6 is %s 30s after its restart: %s", status.State, status.Reason)
	}
}

// The uplink of validator 0 carries 1.25 copies of its payloads, and it needs no other validator's vote.
func TestValidatorThatIsAQuorumAloneDoesNotOutrunItsPeers(t *testing.T) {
	t.Parallel()
	const end = 50 * time.Second
	scenario := NewScenario(1, 4)
	scenario.Parameters, scenario.MinDuration, scenario.StopsAtHeal = chain.GetDefaultParameters(), end, true
	scenario.Nodes[0].Weight, scenario.Nodes[0].SlowLink, scenario.SubmitInterval = 1000, &SlowLink{MbitPerSecond: 1}, 0
	var earlierHeight chain.Height
	scenario.script = func(r *run) {
		for at := time.Second; at < end; at += 100 * time.Millisecond {
			r.runAt(at, func() { r.nodes[0].application.Submit(testkit.PadEntry(fmt.Sprint(at), 10_000)) })
		}
		r.runAt(end-10*time.Second, func() {
			earlierHeight = r.finalHeight
			// The uplink carries three copies of the entries of about 16s by now.
			for at, expected := range map[time.Duration]bool{5 * time.Second: true, 30 * time.Second: false} {
				if isExecuted := r.nodes[1].application.IsExecuted(testkit.PadEntry(fmt.Sprint(at), 10_000)); isExecuted != expected {
					t.Errorf("isExecuted is %t for the entry of %s, expected %t", isExecuted, at, expected)
				}
			}
		})
	}
	for index, result := range runChecked(t, scenario).Nodes {
		if status := result.Status; status.FinalizedHeight <= earlierHeight {
			t.Errorf("validator %d is %s at height %d, and the chain had %d blocks 10s earlier", index, status.State, status.FinalizedHeight, earlierHeight)
		}
	}
}
