package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
)

// The observer, node 9, has the clock of validator 0.
func TestEveryNodeServesWithClocksThatAreWrongByADay(t *testing.T) {
	t.Parallel()
	const validatorCount, settledTime, duration = 9, 10 * time.Second, 35 * time.Second
	for _, clockError := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		for _, wrongCount := range []int{1, 4, validatorCount} {
			t.Run(fmt.Sprintf("%d by %s", wrongCount, clockError), func(t *testing.T) {
				t.Parallel()
				scenario := NewScenario(1, validatorCount)
				scenario.Parameters.EraRounds, scenario.EraChanges = 64, 1
				for index := range wrongCount {
					scenario.Nodes[index].ClockError = clockError
				}
				scenario.Nodes = append(scenario.Nodes, scenario.Nodes[0])
				scenario.Nodes[validatorCount].Weight = 0
				scenario.script = func(r *run) {
					r.repeatUntil(func() bool {
						for _, subject := range r.nodes {
							if r.now >= settledTime && !subject.state.IsInService() {
								t.Errorf("node %d is %s at %s: %s", subject.id, subject.state, r.now, subject.getStatus().Reason)
								return true
							}
						}
						return r.now >= duration
					})
				}
				runChecked(t, scenario)
			})
		}
	}
}

func TestValidatorWithAFastClockServesSoonAfterALossOfData(t *testing.T) {
	t.Parallel()
	const lossTime, checkTime = 3 * time.Second, 12 * time.Second
	scenario := NewScenario(1, 4)
	scenario.Nodes[2].ClockError, scenario.MinDuration = time.Minute, checkTime+time.Second
	scenario.Faults = []Fault{{Kind: FaultWipeDisk, Nodes: []int{2}, Start: lossTime, Duration: time.Second}}
	var state replica.State
	scenario.script = func(r *run) {
		r.scheduleAction(checkTime, func() { state = r.nodes[2].state })
	}
	if requireFault(t, runChecked(t, scenario), FaultWipeDisk); !state.IsInService() {
		t.Errorf("node 2 is %s at %s, expected a state in service", state, checkTime)
	}
}

func TestRightClocksNeedNoReadIndex(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.SubmitInterval, scenario.MinDuration = 0, 2*freshness.MaxAge
	scenario.Nodes = append(scenario.Nodes, scenario.Nodes[0])
	scenario.Nodes[4].Weight = 0
	var startupCount uint64
	scenario.script = func(r *run) {
		r.runWhen(func() bool { return r.nodes[4].state.IsInService() }, func() { startupCount = r.result.Traffic[freshness.KindQuery].MessageCount })
	}
	if queryCount := runChecked(t, scenario).Traffic[freshness.KindQuery].MessageCount - startupCount; queryCount != 0 {
		t.Errorf("%d queries were sent without a read after the start, expected none", queryCount)
	}
}

// The replica does not run between the end of the pause and the check, as when an API call is scheduled first.
func TestPausedNodeIsStaleBeforeItRunsAgain(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, -24 * time.Hour} {
		scenario := NewScenario(1, 4)
		scenario.Nodes[3].ClockError = clockError
		scenario.Faults = []Fault{{Kind: FaultPause, Nodes: []int{3}, Start: 3 * time.Second, Duration: freshness.MaxUpdateGap + time.Second}}
		scenario.script = func(r *run) {
			subject := r.nodes[3]
			for _, pauseAge := range []time.Duration{time.Second, freshness.MaxUpdateGap} {
				r.runAt(3*time.Second+pauseAge, func() {
					if isStale := subject.replica.IsStale(); subject.state != replica.StateVoting || isStale != (pauseAge == freshness.MaxUpdateGap) {
						t.Errorf("clock error %s, after %s: the state is %s and IsStale %t", clockError, pauseAge, subject.state, isStale)
					}
				})
			}
		}
		requireFault(t, runChecked(t, scenario), FaultPause)
	}
}

// Validator 3 gets its messages 11 s late, while the others, a quorum, finalize transfers.
func TestValidatorWithOldMessagesLeavesServiceAndReturns(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(4)
	scenario.Faults = []Fault{{Kind: FaultDelay, Nodes: []int{3}, Start: 3 * time.Second, Duration: 40 * time.Second, Period: 2 * (freshness.MaxAge + time.Second)}}
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.runAt(3*time.Second+freshness.MaxAge, func() {
			r.repeatUntil(func() bool {
				if subject.state.IsInService() {
					t.Errorf("the validator is %s at %s", subject.state, r.now)
				}
				return subject.state.IsInService() || r.now >= 40*time.Second
			})
		})
	}
	requireFault(t, runChecked(t, scenario), FaultDelay)
}
