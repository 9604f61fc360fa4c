package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// degradationTime is late enough for the estimates to fall, and for a suspension to begin.
const degradationTime = 6 * time.Second

// newDefaultTimingScenario returns a network with the shipped timing, which runs until it has resumed.
func newDefaultTimingScenario(seed uint64, validatorCount int) *Scenario {
	scenario := NewScenario(seed, validatorCount)
	scenario.Timing, scenario.Parameters.EraRounds, scenario.StopsAtResumption = consensus.GetDefaultTiming(), 32, true
	return scenario
}

// addUniformDelay adds between half and all of maxDelay to every message, from degradationTime on.
func (s *Scenario) addUniformDelay(maxDelay, duration time.Duration) {
	s.Faults = append(s.Faults, Fault{
		Kind: FaultDelay, Nodes: listIndexes(0, len(s.Nodes)), Start: degradationTime, Duration: duration, Period: maxDelay / 2,
	})
}

// suspendLeader drops the proposals of subject until an era begins in which it is suspended, and then calls action.
func (r *run) suspendLeader(subject *node, action func()) {
	r.dropsMessage = func(sender, _ *node, message []byte) bool {
		return sender == subject && r.getProposalRound(message) != 0
	}
	r.runWhen(func() bool {
		return r.frontier.era > 0 && subject.getDAG().Start.Standings[subject.id].Suspension > 0
	}, func() {
		r.dropsMessage = nil
		action()
	})
}

// cutLinksFor cuts both directions of the links for which isCut holds, given the lower index first.
func (r *run) cutLinksFor(duration time.Duration, isCut func(first, second int) bool) {
	changeLinks := func(changeLink func(sender, receiver *node)) {
		for second := range r.nodes {
			for first := range second {
				if isCut(first, second) {
					changeLink(r.nodes[first], r.nodes[second])
					changeLink(r.nodes[second], r.nodes[first])
				}
			}
		}
		r.noteTopologyChange()
	}
	changeLinks(r.cutLink)
	r.runAt(r.now+duration, func() { changeLinks(r.restoreLink) })
}

func TestTimeoutFollowsARiseOfAllLinkDelays(t *testing.T) {
	t.Parallel()
	// The timeout adapts within 6 rounds, and a certificate needs up to 9 more, each of at most one round trip.
	const maxDelay, maxGap = time.Second, 15 * 2 * time.Second
	for seed := range uint64(8) {
		scenario := newDefaultTimingScenario(seed, 4+3*int(seed%2))
		scenario.addUniformDelay(maxDelay, 100*time.Second)
		result := runChecked(t, scenario)
		requireFault(t, result, FaultDelay)
		if result.LongestGap > maxGap {
			t.Errorf("seed %d: no block was final for %s, expected at most %s", seed, result.LongestGap, maxGap)
		}
	}
}

// No timeout covers this delay, no connection fails, and no validator misses a round.
func TestEndOfALongDelayEndsTheBackoff(t *testing.T) {
	t.Parallel()
	const maxDelay, duration, minStall = 14 * time.Second, time.Hour, 10 * time.Minute
	for seed := range testutil.SelectCoverage[uint64](1, 3) {
		scenario := newDefaultTimingScenario(seed, 5)
		scenario.addUniformDelay(maxDelay, duration)
		// A link delivers in order, so the fault lasts until its last delayed message has arrived.
		scenario.MinDuration, scenario.SubmitInterval = degradationTime+duration+maxDelay, time.Second
		if result := runChecked(t, scenario); result.LongestGap < minStall {
			t.Errorf("seed %d: the longest stall took %s, expected at least %s", seed, result.LongestGap, minStall)
		}
	}
}

// Only the links of validator 0 work, which leads no round. With more weight, every quorum needs it.
// Validators work around links that are cut, so only a loss of messages on open connections must stall the chain.
func TestHealOfAPartialPartitionEndsTheBackoff(t *testing.T) {
	t.Parallel()
	for _, centerWeight := range []chain.Weight{1, 2} {
		t.Run(fmt.Sprint("weight ", centerWeight), func(t *testing.T) {
			t.Parallel()
			stallCount := 0
			for seed := range testutil.SelectCoverage[uint64](2, 6) {
				runStarPartition(t, seed, centerWeight, false)
				if runStarPartition(t, seed, centerWeight, true) {
					stallCount++
				}
			}
			if stallCount == 0 {
				t.Error("no seed was stalled in the second half of the partition, expected at least one")
			}
		})
	}
}

func runStarPartition(t *testing.T, seed uint64, centerWeight chain.Weight, keepsConnections bool) (wasStalled bool) {
	t.Helper()
	scenario, duration := newDefaultTimingScenario(seed, 5), time.Duration(180+17*seed)*time.Second
	// The timeout cannot grow to the duration of a fetch through validator 0.
	scenario.Nodes[0].Weight, scenario.Timing.MaxTimeout = centerWeight, scenario.Timing.MinTimeout
	scenario.Nodes[0].Latency, scenario.SubmitInterval = 30*time.Millisecond, time.Second
	scenario.script = func(r *run) {
		r.suspendLeader(r.nodes[0], func() {
			healTime := r.now + duration
			r.runAt(healTime, func() { wasStalled = r.now-r.lastFinalityTime > duration/2 })
			if keepsConnections {
				r.dropsMessage = func(sender, receiver *node, _ []byte) bool {
					return r.now < healTime && sender.id != 0 && receiver.id != 0
				}
			} else {
				r.cutLinksFor(duration, func(first, _ int) bool { return first != 0 })
			}
		})
	}
	runChecked(t, scenario)
	return wasStalled
}
