package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// measureDistantValidator runs eras that are shorter than the delay that validator 0 has from 2 s on, so that each of its units is late.
// It returns the time for which that validator is catching up, in a period from start that outlasts freshness.MaxAge. It must otherwise have readyState.
func measureDistantValidator(t *testing.T, start time.Duration, readyState replica.State, faults ...Fault) (unreadyDuration time.Duration) {
	t.Helper()
	const delay, sampleInterval = 300 * time.Millisecond, 100 * time.Millisecond
	end := start + freshness.MaxAge + 3*time.Second
	scenario := newSlowLinkScenario(4, end)
	for index := range scenario.Nodes {
		scenario.Nodes[index].Weight, scenario.Nodes[index].SlowLink = 100_000, nil
	}
	scenario.Nodes[0].Weight = 1
	scenario.Parameters.EraRounds, scenario.Timing = 4, consensus.GetDefaultTiming()
	scenario.Timing.IdleRound = scenario.Timing.MinRound
	scenario.Faults, scenario.StopsAtHeal = faults, true
	var eraCount int
	scenario.script = func(r *run) {
		r.runAt(2*time.Second, func() { r.nodes[0].spec.Latency = delay })
		r.runAt(start, func() { eraCount -= int(r.nodes[1].getStatus().Era) })
		r.runAt(end-sampleInterval, func() { eraCount += int(r.nodes[1].getStatus().Era) })
		for at := start; at < end; at += sampleInterval {
			r.runAt(at, func() {
				if state := r.nodes[0].getStatus().State; state == replica.StateCatchingUp {
					unreadyDuration += sampleInterval
				} else if state != readyState {
					t.Errorf("state is %s at %s, expected %s or catching_up", state, at, readyState)
				}
			})
		}
	}
	result := runChecked(t, scenario)
	for _, fault := range faults {
		requireFault(t, result, fault.Kind)
	}
	if minCount := int((end - start) / delay); eraCount <= minCount {
		t.Fatalf("%d eras ended in %s, expected over %d", eraCount, end-start, minCount)
	}
	return unreadyDuration
}

func TestValidatorWhoseUnitsArriveAfterTheirEraIsReady(t *testing.T) {
	t.Parallel()
	if unreadyDuration := measureDistantValidator(t, 4*time.Second, replica.StateVoting); unreadyDuration != 0 {
		t.Errorf("validator 0 did not vote for %s, expected 0", unreadyDuration)
	}
}

func TestValidatorThatReturnsToErasShorterThanItsRoundTripServesClients(t *testing.T) {
	t.Parallel()
	restart := Fault{Kind: FaultKill, Nodes: []int{0}, Start: 4 * time.Second, Duration: time.Second}
	if unreadyDuration := measureDistantValidator(t, 15*time.Second, replica.StateObserving, restart); unreadyDuration != 0 {
		t.Errorf("validator 0 was catching up for %s, from 10 s after its restart", unreadyDuration)
	}
}

// The validator observes until its link is fast again, or until the chain needs its votes.
func TestValidatorThatObservesShortErasVotesAgain(t *testing.T) {
	t.Parallel()
	const changeTime, end = 10 * time.Second, 20 * time.Second
	for name, applyChange := range map[string]func(r *run){
		"shorter delay": func(r *run) { r.nodes[0].spec.Latency = time.Millisecond },
		"needed vote":   func(r *run) { r.addFault(Fault{Kind: FaultKill, Nodes: []int{1}, Duration: end - changeTime}) },
	} {
		scenario := newSlowLinkScenario(4, end)
		for index := range scenario.Nodes {
			scenario.Nodes[index].Weight, scenario.Nodes[index].SlowLink = 100_000, nil
		}
		scenario.Nodes[0].Weight = 1
		scenario.Parameters.EraRounds, scenario.Timing = 4, consensus.GetDefaultTiming()
		scenario.Timing.IdleRound = scenario.Timing.MinRound
		scenario.Faults, scenario.StopsAtHeal = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: 2 * time.Second, Duration: time.Second}}, true
		hasVoted := false
		scenario.script = func(r *run) {
			r.runAt(time.Second, func() { r.nodes[0].spec.Latency = 300 * time.Millisecond })
			r.runAt(changeTime, func() {
				if state := r.nodes[0].getStatus().State; state != replica.StateObserving {
					t.Errorf("%s: state is %s before the change, expected observing", name, state)
				}
				applyChange(r)
				r.runWhen(func() bool { return r.nodes[0].getStatus().State == replica.StateVoting }, func() { hasVoted = r.now < end })
			})
		}
		if runChecked(t, scenario); !hasVoted {
			t.Errorf("%s: validator 0 did not vote within %s", name, end-changeTime)
		}
	}
}
