package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func measureChecked(t *testing.T, scenario *Scenario, duration time.Duration) *LatencyResult {
	t.Helper()
	result := MeasureLatency(scenario, 1000, duration, Options{})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result
}

// newSlowRoundScenario returns 15 validators whose links give rounds of about 75 ms, as at 300 on the testbed.
func newSlowRoundScenario(name string, duration time.Duration) *Scenario {
	scenario := NewLatencyScenario(name, 1, 15, duration)
	scenario.Parameters.EraRounds, scenario.Jitter = 64, 10*time.Millisecond
	for index := range scenario.Nodes {
		scenario.Nodes[index].Latency = 13 * time.Millisecond
	}
	return scenario
}

func TestSlowLeadersNeitherSetThePaceNorGetHonestOnesDemoted(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const duration = 30 * time.Second
	for behaviors, expectedDemotionCount := range map[string]int{
		strings.Join(slowLeaderBehaviors, ","):  0,
		"stealthy_leader,erratic_confirmations": 0,
		// One of these two misses too many bundles to get any turn.
		"deadline_leader,erratic_confirmations,bare_quorum_leader": 1,
		"splitting_leader":          2,
		"bad_leader,withhold_relay": 2,
	} {
		t.Run(behaviors, func(t *testing.T) {
			t.Parallel()
			scenario := newSlowRoundScenario("slow-leaders", duration)
			scenario.ReplaceBehaviors(strings.Split(behaviors, ","))
			result := measureChecked(t, scenario, duration)
			early, late := result.SummarizeWindow(0, duration/2), result.SummarizeWindow(duration/2, duration)
			if len(result.FaultCounts) == 0 || early.P99 > 1500*time.Millisecond || late.P99 > 700*time.Millisecond {
				t.Errorf("attacks %v give a p99 of %s and then %s, expected at most 1.5s and 700ms",
					result.FaultCounts, early.P99, late.P99)
			}
			if result.MaxDemotedHonest != 0 || result.MaxDemotedHostile < expectedDemotionCount {
				t.Errorf("%d honest and %d hostile leaders were demoted, expected none and at least %d",
					result.MaxDemotedHonest, result.MaxDemotedHostile, expectedDemotionCount)
			}
		})
	}
}

func TestPausedValidatorsStopCostingTimeoutsWithinASecond(t *testing.T) {
	t.Parallel()
	const duration, pauseTime = 5 * time.Second, measurementStart + time.Second
	scenario := newSlowRoundScenario("steady", duration)
	scenario.Faults = []Fault{{Kind: FaultPause, Nodes: listIndexes(0, 3), Start: pauseTime, Duration: time.Minute}}
	var timeoutCounts []uint64
	scenario.script = func(r *run) {
		for _, at := range []time.Duration{pauseTime + time.Second, measurementStart + duration} {
			r.scheduleAction(at, func() {
				status := r.nodes[3].getStatus()
				if timeoutCounts = append(timeoutCounts, status.Counters.LeaderTimeouts); status.ActiveWeight != 12 {
					t.Errorf("active weight is %d at %s, expected 12", status.ActiveWeight, at)
				}
			})
		}
	}
	if measureChecked(t, scenario, duration); timeoutCounts[0] != timeoutCounts[1] {
		t.Errorf("timeout counts are %v after one second and at the end, expected no increase", timeoutCounts)
	}
}

func TestSuddenLoadCausesFewTimeouts(t *testing.T) {
	t.Parallel()
	const duration = 12 * time.Second
	scenario := newSlowRoundScenario("steady", duration)
	scenario.Burst = Burst{Start: measurementStart + duration/3, Duration: duration, Factor: 28}
	result := measureChecked(t, scenario, duration)
	before, during := result.SummarizeWindow(0, duration/3), result.SummarizeWindow(duration/2, duration)
	if during.MeanRound < 3*before.MeanRound || result.LeaderTimeoutCount > 3*15 {
		t.Errorf("rounds of %s and then %s and %d timeouts, expected a threefold round and at most 3 timeouts each",
			before.MeanRound, during.MeanRound, result.LeaderTimeoutCount)
	}
}
