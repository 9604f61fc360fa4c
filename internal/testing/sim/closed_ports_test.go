package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The quorum needs validator 3, which has direct links to a quorum but none to validator 2.
func TestRebuildOfACopiedHomeGetsAnInventoryThroughARelay(t *testing.T) {
	t.Parallel()
	const end = 30 * time.Second
	scenario := newRebuildScenario(1, 4)
	scenario.Nodes[3].Weight, scenario.StopsAtHeal = 2, true
	scenario.Faults = []Fault{{Kind: FaultPartition, Nodes: []int{3}, Bridges: []int{0, 1}, Start: time.Second, Duration: end}}
	var status replica.Status
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.runAt(3*time.Second, func() {
			subject.restoreDisk(subject.disk.CopyFiles())
			subject.runRebuild(nil, func(err error) { testutil.RequireNoError(t, err) })
		})
		r.runAt(end, func() { status = subject.getStatus() })
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
	if status.State != replica.StateVoting {
		t.Errorf("validator 3 is %s: %s", status.State, status.Reason)
	}
}

// Only validator 0 has an inbound port.
func TestFewInboundPortsDoNotInterruptFinality(t *testing.T) {
	t.Parallel()
	const validatorCount, end = 10, 70 * time.Second
	scenario := NewScenario(1, validatorCount)
	scenario.Parameters.EraRounds, scenario.StopsAtHeal, scenario.SubmitInterval = 256, true, 0
	for index := 1; index < validatorCount; index++ {
		scenario.Faults = append(scenario.Faults,
			Fault{Kind: FaultPartition, Nodes: []int{index}, Bridges: []int{0}, Start: time.Second, Duration: end})
	}
	var stateError error
	scenario.script = func(r *run) {
		r.repeatUntil(func() bool {
			for _, subject := range r.nodes {
				if r.now > 20*time.Second && subject.state == replica.StateNoQuorum {
					stateError = fmt.Errorf("validator %d is in no_quorum at %s, at height %d", subject.id, r.now, r.finalHeight)
				}
			}
			return r.now >= end
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPartition)
	if stateError != nil {
		t.Error(stateError)
	}
}

// requireShortInterruptions limits the total time from start to end for which subject does not report that it votes.
func requireShortInterruptions(t *testing.T, subject *node, start, end time.Duration) {
	// The validators of a line take about 2 s for the era changes of that period.
	const maxDuration = 3 * time.Second
	var duration, sampledAt time.Duration
	r := subject.run
	r.runWhen(func() bool {
		if r.now > start && subject.state != replica.StateVoting {
			duration += r.now - sampledAt
		}
		sampledAt = r.now
		return r.now >= end
	}, func() {
		if duration > maxDuration {
			t.Errorf("validator %d was out of service for %s of %s, expected at most %s", subject.id, duration, end-start, maxDuration)
		}
	})
}

// No validator has direct links to a quorum. Each one gets an entry, which must be final long before the heal.
func TestEntriesBecomeFinalOverSparseLinks(t *testing.T) {
	t.Parallel()
	const validatorCount, submitTime, checkTime = 10, 20 * time.Second, 40 * time.Second
	for name, isLinked := range map[string]func(first, second int) bool{
		"line":      func(first, second int) bool { return second == first+1 },
		"ring":      func(first, second int) bool { return second == first+1 || second-first == validatorCount-1 },
		"bipartite": func(first, second int) bool { return first%2 != second%2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := newDefaultTimingScenario(1, validatorCount)
			scenario.SubmitInterval = 0
			scenario.script = func(r *run) {
				r.runAt(3*time.Second, func() {
					r.cutLinksFor(checkTime, func(first, second int) bool { return !isLinked(first, second) })
				})
				for _, subject := range r.nodes {
					requireShortInterruptions(t, subject, submitTime, checkTime)
					entry := fmt.Sprint("entry of ", subject.id)
					// A validator that receives a checkpoint is catching up until it has fetched the first units of the next era.
					r.runWhen(func() bool { return r.now >= submitTime && subject.state != replica.StateCatchingUp }, func() {
						if subject.state != replica.StateVoting || subject.links[(subject.id+2)%validatorCount].connectionID != 0 {
							t.Errorf("validator %d is in %s, expected voting without a link to its second neighbor", subject.id, subject.state)
						}
						subject.application.Submit(entry)
						subject.scheduleBatchEnd()
					})
					r.runAt(checkTime, func() {
						if !subject.application.IsExecuted(entry) {
							t.Errorf("%q is not final after %s", entry, checkTime-submitTime)
						}
					})
				}
			}
			runChecked(t, scenario)
		})
	}
}

// No shard reaches most validators of a line. A wait for one would recur at each hop, and lengthen the rounds that it depends on.
func TestLineFetchesPayloadsWithoutWaitingForShards(t *testing.T) {
	t.Parallel()
	const validatorCount, startTime, endTime, maxWait = 10, 15 * time.Second, 30 * time.Second, 20 * time.Millisecond
	type heldBlock struct {
		holder *node
		id     chain.Hash
	}
	acceptedAt, firstWaits := map[heldBlock]time.Duration{}, map[heldBlock]time.Duration{}
	scenario := newDefaultTimingScenario(1, validatorCount)
	scenario.script = func(r *run) {
		r.runAt(3*time.Second, func() { r.cutLinksFor(endTime, func(first, second int) bool { return second != first+1 }) })
		recordBlocks := func(holder *node) {
			for index := range chain.ValidatorIndex(validatorCount) {
				if unit := holder.replica.GetCore().GetDAG().GetLatest(index); unit != nil && acceptedAt[heldBlock{holder, unit.Vote.ID}] == 0 {
					acceptedAt[heldBlock{holder, unit.Vote.ID}] = r.now
				}
			}
		}
		r.dropsMessage = func(sender, _ *node, encoded []byte) bool {
			if r.now < startTime || r.now > endTime {
				return false
			}
			recordBlocks(sender)
			if _, message, _ := wire.Decode(r.network, encoded); encoded[0] == wire.KindPayloadRequest {
				block := heldBlock{sender, message.(*wire.PayloadRequest).BlockID}
				if _, isRequested := firstWaits[block]; !isRequested && acceptedAt[block] != 0 {
					firstWaits[block] = r.now - acceptedAt[block]
				}
			}
			return false
		}
	}
	runChecked(t, scenario)
	waits := slices.Sorted(maps.Values(firstWaits))
	if len(waits) < 2*validatorCount {
		t.Fatalf("%d payloads were requested, expected at least %d", len(waits), 2*validatorCount)
	}
	if wait := waits[len(waits)/2]; wait > maxWait {
		t.Errorf("half of the payloads were requested %s or more after their block, expected at most %s", wait, maxWait)
	}
}

// The mesh reports the end of a stall as a new connection, but only at the end whose path was stalled.
func TestStarKeepsItsBlockRateAfterStallsAtItsCenter(t *testing.T) {
	t.Parallel()
	const interval = 20 * time.Second
	scenario := newDefaultTimingScenario(1, 5)
	scenario.SubmitInterval = 0
	var heights []chain.Height
	scenario.script = func(r *run) {
		r.runAt(3*time.Second, func() { r.cutLinksFor(4*interval, func(first, _ int) bool { return first != 0 }) })
		r.runAt(2*interval, func() {
			for _, leaf := range r.nodes[1:] {
				if leaf.links[0].connectionID == 0 || leaf.links[1+leaf.id%4].connectionID != 0 {
					t.Errorf("validator %d is no leaf of a star", leaf.id)
				}
				r.nodes[0].handleConnected(leaf.id)
			}
		})
		for index := range time.Duration(4) {
			r.runAt((index+1)*interval, func() { heights = append(heights, r.finalHeight) })
		}
	}
	runChecked(t, scenario)
	countBefore, countAfter := heights[1]-heights[0], heights[3]-heights[2]
	t.Logf("%d blocks before the stalls and %d after them, in %s each", countBefore, countAfter, interval)
	if countBefore == 0 || 4*countAfter < 3*countBefore {
		t.Error("expected at least three quarters of the earlier block rate")
	}
}
