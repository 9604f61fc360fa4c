package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The payloads are 1 Mbit/s. The link has about 1.05 times the live traffic, and its spare rate must carry 11 s of missed blocks.
func TestKnownIssueValidatorOnASaturatedLinkStaysBehind(t *testing.T) {
	t.Parallel()
	const returnTime, end = 12 * time.Second, 72 * time.Second
	scenario := newSlowLinkScenario(7, end)
	scenario.Nodes[0].SlowLink = &SlowLink{Delay: 10 * time.Millisecond, MbitPerSecond: 1.24}
	scenario.SubmitInterval, scenario.Parameters.EraRounds = 0, 128
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: time.Second, Duration: returnTime - time.Second}}
	hasServed := false
	scenario.script = func(r *run) {
		for at := time.Duration(0); at < end; at += 100 * time.Millisecond {
			r.runAt(at, func() {
				r.nodes[1].application.Submit(testkit.PadEntry(fmt.Sprint(at), 12_500))
				hasServed = hasServed || at > returnTime && r.nodes[0].getStatus().State.IsInService()
			})
		}
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
	testutil.ExpectFailure(t, "the missed blocks get only the link's spare rate", func() error {
		if !hasServed {
			return fmt.Errorf("validator 0 did not serve for %s after its restart", end-returnTime)
		}
		return nil
	})
}
