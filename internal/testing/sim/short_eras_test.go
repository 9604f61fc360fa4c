package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// measureDistantValidator runs eras that are shorter than the delay that validator 0 has from 2 s on, so that each of its units is late.
// It returns the time for which that validator does not vote, in a period from start that outlasts freshness.MaxAge.
func measureDistantValidator(t *testing.T, start time.Duration, faults ...Fault) (unreadyDuration time.Duration) {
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
				} else if state != replica.StateVoting {
					t.Errorf("state is %s at %s, expected voting or catching_up", state, at)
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
	if unreadyDuration := measureDistantValidator(t, 4*time.Second); unreadyDuration != 0 {
		t.Errorf("validator 0 did not vote for %s, expected 0", unreadyDuration)
	}
}

func TestKnownIssueErasShorterThanARoundTripPreventAReturn(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	unreadyDuration := measureDistantValidator(t, 15*time.Second, Fault{Kind: FaultKill, Nodes: []int{0}, Start: 4 * time.Second, Duration: time.Second})
	testutil.ExpectFailure(t, "an era ends before a validator that has caught up can fetch its units", func() error {
		if unreadyDuration != 0 {
			return fmt.Errorf("validator 0 did not vote for %s, from 10 s after its restart", unreadyDuration)
		}
		return nil
	})
}
