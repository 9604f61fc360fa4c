package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The link and the rounds are those of the testbed's slow validators on fast machines. A probe for two copies of each proposal fails.
func TestValidatorReturnsOverALinkWithoutSpaceForTwiceTheBroadcasts(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const validatorCount, linkMbit, entryBytes, entryInterval = 24, 20, 7000, 10 * time.Millisecond
	const killTime, returnTime, end, minVotingTime = 3 * time.Second, 8 * time.Second, 38 * time.Second, 8 * time.Second
	scenario := newSlowLinkScenario(validatorCount, end)
	for index := range scenario.Nodes {
		spec := &scenario.Nodes[index]
		spec.Latency, spec.Bandwidth, spec.DiskCap = 500*time.Microsecond, 100<<20, smallDiskCap
	}
	scenario.Nodes[0].SlowLink = &SlowLink{Delay: 100 * time.Millisecond, Jitter: 100 * time.Millisecond, LossPercent: 2, MbitPerSecond: linkMbit}
	scenario.SubmitInterval, scenario.Timing.MinRound, scenario.Jitter = 0, 38*time.Millisecond, time.Millisecond
	scenario.Parameters.EraRounds, scenario.Parameters.SnapshotInterval = 100, 256
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{0}, Start: killTime, Duration: returnTime - killTime}}
	var votingTime time.Duration
	scenario.script = func(r *run) {
		for at := time.Duration(0); at < end; at += entryInterval {
			r.runAt(at, func() {
				r.nodes[1+r.random.IntN(validatorCount-1)].application.Submit(testkit.PadEntry(fmt.Sprint(at), entryBytes))
				if at > returnTime && r.nodes[0].getStatus().State == replica.StateVoting {
					votingTime += entryInterval
				}
			})
		}
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultKill)
	liveMbit := 8e-6 * float64(result.Traffic[wire.KindShard].ByteCount) / (validatorCount - 1) / end.Seconds()
	if 2*liveMbit <= linkMbit || votingTime < minVotingTime {
		t.Errorf("validator 0 voted for %s at %.1f Mbit/s of broadcasts, expected at least %s at over %d", votingTime, liveMbit, minVotingTime, linkMbit/2)
	}
}
