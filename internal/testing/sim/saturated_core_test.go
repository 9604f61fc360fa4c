package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// measureReturnOnSlowCore restarts validator 0 on a core with costPercent. It returns the time until it votes,
// which is below timeout, and the share of that time for which the core is busy.
func measureReturnOnSlowCore(t *testing.T, costPercent, timeout time.Duration) (votingDelay time.Duration, busyPercent int) {
	t.Helper()
	const returnTime = 21 * time.Second
	end := returnTime + timeout
	scenario := newSlowLinkScenario(7, end)
	scenario.Costs = GetTestbedCosts()
	scenario.Costs.NodesPerCore, scenario.SubmitInterval, scenario.Parameters.EraRounds = 1, 0, 128
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: time.Second, Duration: returnTime - time.Second}}
	hasVoted, sampleCount, busyCount := false, 0, 0
	scenario.script = func(r *run) {
		subject := r.nodes[0]
		r.runAt(returnTime, func() { subject.processor.costPercent = costPercent })
		for at := time.Duration(0); at < end; at += 100 * time.Millisecond {
			r.runAt(at, func() {
				r.nodes[1].application.Submit(testkit.PadEntry(fmt.Sprint(at), 12_500))
				if at <= returnTime || hasVoted {
					return
				}
				votingDelay, hasVoted = at-returnTime, subject.getStatus().State == replica.StateVoting
				if sampleCount++; subject.processor.freeAt > r.now {
					busyCount++
				}
			})
		}
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
	if !hasVoted {
		t.Fatalf("validator 0 did not vote for %s with costPercent %d, expected a core that can catch up", votingDelay, costPercent)
	}
	return votingDelay, 100 * busyCount / sampleCount
}

// Seven validators need far less CPU time than 300, so the saturated core has 400 times the testbed's costs.
func TestKnownIssueValidatorOnASaturatedCoreVotesLate(t *testing.T) {
	t.Parallel()
	const maxDelay = 30 * time.Second
	if delay, busyPercent := measureReturnOnSlowCore(t, 100, 5*time.Second); busyPercent > 50 {
		t.Fatalf("the control voted after %s on a core that was %d%% busy, expected at most 50%%", delay, busyPercent)
	}
	delay, busyPercent := measureReturnOnSlowCore(t, 40_000, time.Minute)
	if busyPercent < 95 {
		t.Fatalf("the saturated core was %d%% busy, expected at least 95%%", busyPercent)
	}
	testutil.ExpectFailure(t, "the missed blocks get only the core's spare time", func() error {
		if delay > maxDelay {
			return fmt.Errorf("validator 0 voted %s after its restart, expected at most %s", delay, maxDelay)
		}
		return nil
	})
}
