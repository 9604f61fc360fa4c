package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The link carries the broadcasts but not twice their rate, so the first six probes fail, with 61 s of backoff.
func TestKnownIssueProbeBackoffDelaysVotingOnANarrowLink(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const returnTime, end = 12 * time.Second, 150 * time.Second
	scenario := newSlowLinkScenario(7, end)
	scenario.Nodes[0].SlowLink = &SlowLink{Delay: 10 * time.Millisecond, MbitPerSecond: 1.65}
	scenario.SubmitInterval, scenario.Parameters.EraRounds, scenario.StopsAtHeal = 0, 128, true
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: time.Second, Duration: returnTime - time.Second}}
	votingTime := end
	scenario.script = func(r *run) {
		for at := time.Duration(0); at < end; at += 100 * time.Millisecond {
			r.runAt(at, func() {
				r.nodes[1].application.Submit(testkit.PadEntry(fmt.Sprint(at), 12_500))
				if at > returnTime && r.nodes[0].getStatus().State == replica.StateVoting {
					votingTime = min(votingTime, at)
				}
			})
		}
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
	testutil.ExpectFailure(t, "a validator whose link suffices votes only after the backoff of six probes", func() error {
		if delay := votingTime - returnTime; delay > time.Minute {
			return fmt.Errorf("validator 0 did not vote for %s after its restart", delay)
		}
		return nil
	})
}
