package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The chain grows by about 35 blocks per round trip of the returning validator.
func TestValidatorReturnsOverARoundTripOfOneSecond(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 7, 9}[:testutil.SelectCoverage(1, 3)] {
		checkReturnOverLongRoundTrip(t, NewScenario(seed, 7), 1500)
	}
}

// The network signs about one ordinary page of units per round trip, and then more than a page holds.
func TestValidatorJoinsALargeEraOverALongRoundTrip(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	checkReturnOverLongRoundTrip(t, NewScenario(1, 64), 1200)
	// With the default links, even a fault-free round of 64 validators takes over 40 ms.
	fastScenario := NewScenario(1, 64)
	fastScenario.Jitter /= 4
	for index := range fastScenario.Nodes {
		fastScenario.Nodes[index].Latency /= 4
	}
	checkReturnOverLongRoundTrip(t, fastScenario, 1500)
}

func checkReturnOverLongRoundTrip(t *testing.T, scenario *Scenario, minHeight chain.Height) {
	const returnTime, deadline, end = 15 * time.Second, 45 * time.Second, 60 * time.Second
	scenario.Parameters, scenario.Timing = chain.GetDefaultParameters(), consensus.GetDefaultTiming()
	scenario.SubmitInterval, scenario.StopsAtHeal = 10*time.Millisecond, true
	for index := range scenario.Nodes {
		scenario.Nodes[index].Weight = 100
	}
	scenario.Nodes[6].Weight, scenario.Nodes[6].Latency = 1, 350*time.Millisecond
	scenario.Faults = []Fault{
		{Kind: FaultKill, Nodes: []int{6}, Duration: returnTime},
		{Kind: FaultDelay, Nodes: []int{6}, Start: returnTime, Duration: end - returnTime, Period: 200 * time.Millisecond},
	}
	scenario.script = func(r *run) {
		for at := deadline; at < end; at += time.Second {
			var expectedHeight chain.Height
			r.runAt(at-5*time.Second, func() { expectedHeight = r.finalHeight })
			r.runAt(at, func() {
				status := r.nodes[6].getStatus()
				if status.State != replica.StateVoting || status.FinalizedHeight < expectedHeight {
					t.Errorf("at %s: state is %s at height %d, expected voting at height %d or above",
						r.now, status.State, status.FinalizedHeight, expectedHeight)
				}
			})
		}
	}
	result := runChecked(t, scenario)
	requireFault(t, result, FaultDelay)
	if height := result.Nodes[0].Status.FinalizedHeight; height < minHeight {
		t.Errorf("the chain has %d blocks, expected at least %d", height, minHeight)
	}
}

func TestValidatorGetsNoProposalsWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	for _, losesResume := range []bool{false, true} {
		scenario := NewScenario(1, 4)
		scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: time.Second, Duration: 6 * time.Second}}
		scenario.MinDuration = 16 * time.Second
		pausedCount, resumedCount, lostCount := 0, 0, 0
		scenario.script = func(r *run) {
			r.dropsMessage = func(_, receiver *node, message []byte) bool {
				switch isProposal := receiver.id == 3 && message[0] == wire.KindProposal; {
				case isProposal && r.now > 10*time.Second:
					resumedCount++
				case isProposal && r.now > 8*time.Second:
					pausedCount++
				case losesResume && bytes.Equal(message, []byte{transport.FirstOptionalKind, 1}):
					lostCount++
					return true
				}
				isResponse := message[0] >= transport.FirstCatchUpResponseKind && message[0] < transport.FirstOptionalKind
				return isResponse && r.now < 10*time.Second
			}
		}
		runChecked(t, scenario)
		if pausedCount != 0 || resumedCount == 0 || (lostCount != 0) != losesResume {
			t.Errorf("validator 3 got %d proposals during catch-up and %d after it, with %d lost messages",
				pausedCount, resumedCount, lostCount)
		}
	}
}

// No units reach validator 3, as if its link carried the certified blocks and nothing more.
func TestValidatorThatCannotJoinFollowsUntilTheChainNeedsIt(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.EraChanges = 64, 1
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: time.Second, Duration: 10 * time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.dropsMessage = func(_, receiver *node, message []byte) bool {
			return receiver == subject && r.now > time.Second && wire.IsBoundToEra(message[0])
		}
		r.runWhen(func() bool { return subject.getStatus().State == replica.StateObserving }, func() {
			subject.application.Submit("forwarded")
			r.runAt(r.now+5*time.Second, func() {
				status := subject.getStatus()
				if status.State != replica.StateObserving || status.FinalizedHeight+10 < r.finalHeight ||
					!subject.application.IsExecuted("forwarded") {
					t.Errorf("state is %s at height %d of %d", status.State, status.FinalizedHeight, r.finalHeight)
				}
				stopTime, resumedHeight := r.now, r.finalHeight+5
				r.dropsMessage = nil
				r.stopUntil(r.nodes[2], func() bool {
					if r.finalHeight >= resumedHeight && r.now > stopTime+6*time.Second {
						t.Errorf("the chain resumed after %s", r.now-stopTime)
					}
					return r.finalHeight >= resumedHeight
				})
			})
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}
