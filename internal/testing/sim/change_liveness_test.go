package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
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

// failureOutcome describes a run in which validators fail after the submission of a change.
type failureOutcome struct {
	// wasApplied refers to the time of the failure. isApplied and state refer to the time just before the last validators return.
	wasApplied, isApplied bool
	state                 replica.State
	// proposalDelay and roundCount lie between the failure and the first proposal of the change.
	proposalDelay time.Duration
	roundCount    int
}

// runFailureDuringChange kills validators 5 and 6 of seven, without which the new set has no quorum, delay after the submission
// of a removal. If stalls is set, validator 4 fails with them for 2 s. The run requires progress after their return.
func runFailureDuringChange(t *testing.T, stalls bool, delay time.Duration) (outcome failureOutcome) {
	const submissionTime, failureDuration = 3 * time.Second, 12 * time.Second
	scenario, failureTime := newGovernedScenario(7), submissionTime+delay
	scenario.Parameters.EraRounds, scenario.EraChanges, scenario.MinDuration = 256, 0, failureTime+failureDuration+6*time.Second
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{5, 6}, Start: failureTime, Duration: failureDuration}}
	if stalls {
		scenario.Faults = append(scenario.Faults, Fault{Kind: FaultKill, Nodes: []int{4}, Start: failureTime, Duration: 2 * time.Second})
	}
	var failureRoundCount, proposalRoundCount int
	scenario.script = func(r *run) {
		r.runAt(submissionTime, func() { r.submitAcceptedRemoval(t, 1) })
		r.runAt(failureTime, func() { failureRoundCount, outcome.wasApplied = r.roundCount, r.latest.Epoch != 0 })
		r.runWhen(r.hasProposedChange, func() { outcome.proposalDelay, proposalRoundCount = r.now-failureTime, r.roundCount })
		r.runAt(failureTime+failureDuration-time.Millisecond, func() { outcome.isApplied, outcome.state = r.latest.Epoch != 0, r.nodes[1].getStatus().State })
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultKill)
	requireEpoch(t, result, 1)
	outcome.roundCount = proposalRoundCount - failureRoundCount
	return outcome
}

// A failure either prevents the change, or has the same outcome as one that follows the change, at most a few rounds later.
func TestFailureDuringAChangeEqualsOneBeforeOrAfterIt(t *testing.T) {
	t.Parallel()
	const maxRoundCount, maxProposalDelay = 4, time.Second
	for _, stalls := range []bool{false, true} {
		t.Run(fmt.Sprint("stall: ", stalls), func(t *testing.T) {
			t.Parallel()
			var earlyCount, concurrentCount int
			for delay := time.Duration(0); ; delay += 130 * time.Millisecond {
				outcome := runFailureDuringChange(t, stalls, delay)
				expectedState := replica.StateVoting
				if outcome.isApplied {
					expectedState = replica.StateNoQuorum
				}
				if outcome.state != expectedState || (outcome.isApplied && (outcome.roundCount > maxRoundCount || outcome.proposalDelay > maxProposalDelay)) {
					t.Errorf("the failure after %s gives %+v, expected the state %s, and a change only from a proposal within %d rounds and %s",
						delay, outcome, expectedState, maxRoundCount, maxProposalDelay)
				}
				if outcome.wasApplied {
					break
				} else if outcome.isApplied {
					concurrentCount++
				} else {
					earlyCount++
				}
			}
			if earlyCount == 0 || concurrentCount == 0 {
				t.Errorf("%d failures have prevented the change and %d have not, expected both kinds before its finality", earlyCount, concurrentCount)
			}
		})
	}
}

// Validators 5 and 6 sign in the stalled round, so the validity rule counts them for exactly 16 further rounds.
// The others are only cut off, since their requests for new leases would end the era before that.
func TestChangeCountsNoFailedValidatorInItsLastActiveRound(t *testing.T) {
	t.Parallel()
	const returnTime, checkTime = 12 * time.Second, 18 * time.Second
	for stallTime := 6 * time.Second; stallTime < 6300*time.Millisecond; stallTime += 70 * time.Millisecond {
		scenario := newGovernedScenario(7)
		scenario.Faults = []Fault{
			{Kind: FaultPartition, Nodes: []int{2, 3, 4}, Start: stallTime, Duration: returnTime - stallTime},
			{Kind: FaultKill, Nodes: []int{5, 6}, Start: 9 * time.Second, Duration: checkTime - 8*time.Second},
		}
		requireNoChange(t, scenario, checkTime, func(r *run) { r.runAt(10*time.Second, func() { r.submitAcceptedRemoval(t, 0, 1, 2, 3, 4) }) })
	}
}

// The first change resets the measured round trips. The heavy validator then leads every round of eras that are shorter than two round trips.
func TestSoleQuorumAwaitsItsPeersForASecondChange(t *testing.T) {
	t.Parallel()
	scenario := newDefaultTimingScenario(1, 5)
	scenario.Parameters.EraRounds, scenario.SubmitInterval, scenario.StopsAtResumption = 8, 0, false
	for index := range scenario.Nodes {
		scenario.Nodes[index].Latency = 25 * time.Millisecond
	}
	scenario.Nodes[0].Weight = 200
	scenario.AddChange(Change{Kind: membership.SetParameter, Name: "era_rounds", Value: 4})
	scenario.AddChange(Change{Kind: membership.SetWeight, Nodes: []int{0}, Value: 1})
	requireEpoch(t, runChecked(t, scenario), 2)
}

// Validator 1 has missed some rounds and jumps ahead, but its last followed proposal is still an old one.
func TestValidatorThatHasSkippedRoundsTakesAValidChange(t *testing.T) {
	t.Parallel()
	submissionCount := 0
	for seed := range uint64(6) {
		scenario := newGovernedScenario(4)
		scenario.Seed, scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = seed, 256, 9*time.Second, true
		scenario.Faults = []Fault{{Kind: FaultDropInbound, Nodes: []int{1}, Start: 5 * time.Second, Duration: time.Second}}
		scenario.script = func(r *run) {
			subject := r.nodes[1]
			subject.extraJobDelay = 5 * time.Millisecond
			r.repeatUntil(func() bool {
				core := subject.replica.GetCore()
				if r.now < 6*time.Second || core.IsBehind() || core.GetValidatorView(0).IsActive || core.GetValidatorView(2).IsActive {
					return r.now > 8*time.Second
				}
				submissionCount++
				if cause := subject.submitChange(r.buildRemoval(1)); cause != "" {
					t.Errorf("seed %d: the cause is %q, expected none", seed, cause)
				}
				return true
			})
		}
		requireFault(t, runChecked(t, scenario), FaultDropInbound)
	}
	if submissionCount == 0 {
		t.Error("validator 1 never had an outdated view of the activity")
	}
}
