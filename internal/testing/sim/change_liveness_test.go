package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// runWhenSigned calls action once the node has signed a unit of round or a later one.
func (r *run) runWhenSigned(index int, round chain.Round, action func()) {
	var pollRound func()
	pollRound = func() {
		if core := r.nodes[index].replica.GetCore(); core != nil {
			if unit := core.GetDAG().GetLatest(chain.ValidatorIndex(index)); unit != nil && unit.Body.Round >= round {
				action()
				return
			}
		}
		r.runAt(r.now+time.Millisecond, pollRound)
	}
	r.runAt(max(r.now, 100*time.Millisecond), pollRound)
}

// requireNoChange runs scenario, in which validators 0 to 4 of seven run at checkTime, and are a quorum only with validator 0.
func requireNoChange(t *testing.T, scenario *Scenario, checkTime time.Duration, script func(*run)) {
	t.Helper()
	scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.MinDuration = 256, true, checkTime+time.Second
	var status replica.Status
	var epoch chain.Epoch
	scenario.script = func(r *run) {
		script(r)
		r.runAt(checkTime, func() { status, epoch = r.nodes[1].getStatus(), r.latest.Epoch })
	}
	if requireFault(t, runChecked(t, scenario), FaultKill); status.State != replica.StateVoting || epoch != 0 {
		t.Errorf("seed %d: validator 1 is %s in epoch %d, expected voting in epoch 0", scenario.Seed, status.State, epoch)
	}
}

func (r *run) submitAcceptedRemoval(t *testing.T, entries ...int) {
	for _, entry := range entries {
		if cause := r.nodes[entry].submitChange(r.buildRemoval(0)); cause != "" {
			t.Errorf("node %d returns the cause %q, expected none", entry, cause)
		}
	}
}

// The stall begins just before the first proposal of the change, so the failed validators have cited recent units of its leader.
func TestChangeThatIsPendingAtAStallCountsNoFailedValidator(t *testing.T) {
	t.Parallel()
	for _, rounds := range []struct{ submission, failure chain.Round }{{2, 13}, {2, 14}, {20, 23}} {
		t.Run(fmt.Sprint("failure in round ", rounds.failure), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				scenario := newGovernedScenario(7)
				scenario.Seed = seed
				requireNoChange(t, scenario, 18*time.Second, func(r *run) {
					r.runWhenSigned(1, rounds.submission, func() { r.submitAcceptedRemoval(t, 1) })
					r.runWhenSigned(6, rounds.failure, func() {
						r.runAt(r.now+20*time.Millisecond, func() {
							r.addFault(Fault{Kind: FaultKill, Nodes: []int{4}, Duration: 3 * time.Second})
							r.addFault(Fault{Kind: FaultKill, Nodes: []int{5, 6}, Duration: 19 * time.Second})
						})
					})
				})
			}
		})
	}
}

// No stall occurs. The last unit of validator 6 arrives after the challenge of a slower validator, but does not cite it.
func TestChangeCountsNoValidatorThatHasFailedAtItsSubmission(t *testing.T) {
	t.Parallel()
	for round := chain.Round(20); round < 26; round++ {
		scenario := newGovernedScenario(7)
		for index := range 5 {
			scenario.Nodes[index].Latency = 20 * time.Millisecond
		}
		scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{5}, Start: time.Second, Duration: 15 * time.Second}}
		requireNoChange(t, scenario, 15*time.Second, func(r *run) {
			r.runWhenSigned(6, round, func() {
				r.runAt(r.now+5*time.Millisecond, func() {
					r.addFault(Fault{Kind: FaultKill, Nodes: []int{6}, Duration: 15 * time.Second})
					r.submitAcceptedRemoval(t, 0, 1, 2, 3, 4)
				})
			})
		})
	}
}

func TestChangeAppliesAlthoughEachRoundTakesSeconds(t *testing.T) {
	t.Parallel()
	for name, configureScenario := range map[string]func(*Scenario){
		"distant validators": func(s *Scenario) {
			for index := range s.Nodes {
				s.Nodes[index].Latency = 400 * time.Millisecond
			}
		},
		"long min_round": func(s *Scenario) {
			s.Timing.MinRound, s.Timing.IdleRound, s.Timing.MinTimeout = 1500*time.Millisecond, 1500*time.Millisecond, 3*time.Second
		},
		"long idle_round": func(s *Scenario) { s.Timing.IdleRound, s.SubmitInterval = 3*time.Second, 0 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newGovernedScenario(4)
			scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.MinDuration = 256, true, 3*time.Minute
			configureScenario(scenario)
			scenario.script = func(r *run) { r.runWhenSigned(1, 24, func() { r.submitAcceptedRemoval(t, 1) }) }
			requireEpoch(t, runChecked(t, scenario), 1)
		})
	}
}

// The receiver has run throughout, so only the deadline shows that the message was delayed.
func TestValidatorTakesAnObserversChangeOnlyUntilItsDeadline(t *testing.T) {
	t.Parallel()
	const arrivalTime = 8 * time.Second
	for deadline, expectedEpoch := range map[time.Duration]chain.Epoch{arrivalTime - time.Second: 0, arrivalTime + time.Second: 1} {
		scenario := newGovernedScenario(4)
		observer := scenario.AddJoiner()
		scenario.MinDuration = 12 * time.Second
		scenario.script = func(r *run) {
			r.runAt(arrivalTime, func() {
				header := binary.BigEndian.AppendUint64([]byte{transport.KindEpochs + 3}, uint64(testkit.StartTime.Add(deadline)))
				r.sendMessage(r.nodes[observer], r.nodes[3], r.buildRemoval(2).Append(header))
			})
		}
		requireEpoch(t, runChecked(t, scenario), expectedEpoch)
	}
}
