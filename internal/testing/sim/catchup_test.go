package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
)

func TestPausedValidatorCatchesUpWithoutARestart(t *testing.T) {
	t.Parallel()
	for _, diskCap := range []int64{largeDiskCap, smallDiskCap} {
		scenario := newPruningScenario()
		for index := range 3 {
			scenario.Nodes[index].DiskCap = diskCap
		}
		// A node that is less than three snapshot intervals behind prefers blocks.
		scenario.Nodes[3].DiskCap, scenario.Parameters.SnapshotInterval = largeDiskCap, 64
		scenario.Faults = []Fault{{Kind: FaultPause, Nodes: []int{3}, Start: time.Second, Duration: 20 * time.Second}}
		result := runChecked(t, scenario)
		// Only a snapshot leaves a gap in a store that prunes nothing.
		returned, hasPruned := result.Nodes[3], result.Nodes[0].EarliestHeight > 1
		if returned.Status.Counters.CatchUps == 0 || hasPruned != (diskCap == smallDiskCap) || (returned.EarliestHeight > 1) != hasPruned {
			t.Errorf("disk cap %d: %d catch-ups, earliest height %d, and %d on a peer",
				diskCap, returned.Status.Counters.CatchUps, returned.EarliestHeight, result.Nodes[0].EarliestHeight)
		}
	}
}

func TestNodeFarBehindSaysSoAndQueuesNothing(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: time.Second, Duration: 6 * time.Second}}
	scenario.script = func(r *run) {
		// For 3 seconds after its restart, the node gets live units and no blocks.
		r.dropsMessage = func(_, _ *node, message []byte) bool {
			return r.now < 10*time.Second && message[0] >= transport.FirstCatchUpResponseKind
		}
		r.runAt(7100*time.Millisecond, func() {
			subject := r.nodes[3]
			unitCount := subject.getStatus().StoredUnits
			r.repeatUntil(func() bool {
				status := subject.getStatus()
				if status.State != replica.StateCatchingUp || status.StoredUnits != unitCount || subject.replica.GetCore().GetValidatorView(0).PendingBytes != 0 {
					t.Errorf("at %s: state %s with %d units, expected catching_up with %d and none pending", r.now, status.State, status.StoredUnits, unitCount)
				}
				return t.Failed() || r.now >= 10*time.Second
			})
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
}

func TestUnprovenEraStartsNoCatchUp(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.markByzantine(0)
	scenario.script = func(r *run) {
		for at := 100 * time.Millisecond; at < 2*time.Second; at += 50 * time.Millisecond {
			r.runAt(at, func() {
				for _, receiver := range r.nodes[1:] {
					r.sendMessage(r.nodes[0], receiver, wire.Encode(1<<40, &wire.CheckpointRequest{}))
				}
			})
		}
	}
	result := runChecked(t, scenario)
	if requestCount := result.Traffic[wire.KindCheckpointRequest].MessageCount; requestCount == 0 || result.CatchUpCount != 0 || result.LeaderTimeoutCount != 0 {
		t.Errorf("%d checkpoint requests, %d catch-ups and %d leader timeouts, expected only requests", requestCount, result.CatchUpCount, result.LeaderTimeoutCount)
	}
}

func TestJoiningAnEraTakesFewRequests(t *testing.T) {
	t.Parallel()
	scenario := newLongEraScenario(10)
	scenario.Parameters.EraRounds, scenario.StopsAtHeal = 256, true
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: 200 * time.Millisecond, Duration: 10 * time.Second}}
	scenario.MinDuration = 13 * time.Second
	status := runChecked(t, scenario).Nodes[3].Status
	if counters := status.Counters; status.State != replica.StateVoting || counters.UnitsFetched < 500 || counters.UnitRequestsSent > 10 {
		t.Errorf("state %s after fetching %d units with %d requests, expected voting, at least 500 and at most 10",
			status.State, counters.UnitsFetched, counters.UnitRequestsSent)
	}
}

func TestObserverFollowsAndForwards(t *testing.T) {
	t.Parallel()
	scenario := newPruningScenario()
	observer := scenario.Nodes[0]
	observer.Weight = 0
	scenario.Nodes = append(scenario.Nodes, observer)
	scenario.Faults = []Fault{{Kind: FaultWipeDisk, Nodes: []int{4}, Start: time.Second, Duration: 4 * time.Second}}
	scenario.script = func(r *run) {
		subject := r.nodes[4]
		r.runWhen(func() bool { return r.now > 5*time.Second && subject.getStatus().State == replica.StateObserving }, func() {
			subject.application.Submit("observed")
			r.runWhen(func() bool { return subject.application.IsExecuted("observed") }, func() {})
		})
	}
	result := runChecked(t, scenario)
	if observed := result.Nodes[4]; observed.Status.State != replica.StateObserving || observed.Heights[chain.NetworkThreshold] == 0 {
		t.Errorf("observer is in state %s at height %d", observed.Status.State, observed.Heights[chain.NetworkThreshold])
	}
}

func TestMissingPayloadLimitsThePayloadsThatWaitBehindIt(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 7)
	scenario.Parameters.EraRounds, scenario.SubmitInterval, scenario.EraChanges = 120, 10*time.Millisecond, 1
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: time.Second, Duration: 6 * time.Second}}
	var withheldHeight, highestHeight chain.Height
	scenario.script = func(r *run) {
		r.dropsMessage = func(sender, _ *node, message []byte) bool {
			// Catch-up would supply the payload too.
			if message[0] >= transport.FirstCatchUpResponseKind {
				return r.now <= secondEraTime+9*time.Second
			}
			if sender.id != 3 || message[0] != wire.KindPayloadRequest || r.now > secondEraTime+9*time.Second {
				return false
			}
			_, decoded, _ := wire.Decode(r.network, message)
			height := decoded.(*wire.PayloadRequest).Height
			withheldHeight, highestHeight = cmp.Or(withheldHeight, height), max(highestHeight, height)
			return height == withheldHeight
		}
	}
	if runChecked(t, scenario.moveToSecondEra()); highestHeight != withheldHeight+15 {
		t.Errorf("requested payloads up to height %d while that of height %d was missing, expected 16 heights", highestHeight, withheldHeight)
	}
}

// The core stops waiting for the era's units after a timeout, which must not make the node respond from its old disk.
func TestReturningValidatorReportsNothingBelowItsPeersHeights(t *testing.T) {
	t.Parallel()
	for _, kind := range []FaultKind{FaultKill, FaultRestoreDisk, FaultWipeDisk} {
		scenario := newLongEraScenario(4)
		scenario.Faults = []Fault{{Kind: kind, Nodes: []int{3}, Start: firstGrantTime + time.Second, Duration: time.Second}}
		scenario.script = func(r *run) {
			subject := r.nodes[3]
			r.runAt(firstGrantTime+1900*time.Millisecond, func() {
				peerHeight := r.nodes[0].heights[chain.NetworkThreshold]
				r.dropsMessage = func(_, receiver *node, message []byte) bool {
					return receiver == subject && r.now < firstGrantTime+8*time.Second && message[0] != wire.KindStartupResponse
				}
				r.repeatUntil(func() bool {
					if !subject.isRunning() {
						return false
					}
					status := subject.getStatus()
					isServing := status.State != replica.StateCatchingUp
					if isServing && status.FinalizedHeight < peerHeight {
						t.Errorf("%s: state is %s at height %d, expected catching_up below height %d", kind, status.State, status.FinalizedHeight, peerHeight)
					}
					return isServing
				})
			})
		}
		requireFault(t, runChecked(t, scenario), kind)
	}
}

// The heavy validator waits for nobody. At MinRound its units to the others need more than its uplink,
// and it prunes each snapshot sooner than a request passes its send queue.
func TestValidatorsReturnBehindOneThatIsAQuorumAlone(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 40)
	scenario.Timing.MinRound, scenario.SubmitInterval = 10*time.Millisecond, 0
	scenario.Timing.IdleRound = scenario.Timing.MinRound
	pause := Fault{Kind: FaultPause, Start: 500 * time.Millisecond, Duration: 5 * time.Second}
	for index := range scenario.Nodes {
		if scenario.Nodes[index].DiskCap = smallDiskCap; index > 0 {
			pause.Nodes = append(pause.Nodes, index)
		}
	}
	scenario.Nodes[0].Weight, scenario.Nodes[0].Bandwidth, scenario.Faults = 100, 2<<20, []Fault{pause}
	if result := runChecked(t, scenario); result.CatchUpCount == 0 || result.Duration > 20*time.Second {
		t.Errorf("%d catch-ups in a run of %s, expected at least 1 and at most 20s", result.CatchUpCount, result.Duration)
	}
}

func TestRepeatedCheckpointRequestsGetOneResponsePerInterval(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	scenario.Parameters.EraRounds, scenario.EraChanges = 64, 2
	scenario.script = func(r *run) {
		r.runWhen(func() bool { return r.nodes[0].getStatus().Era == 1 }, func() {
			for offset := time.Duration(0); offset < 3*time.Second; offset += 100 * time.Millisecond {
				r.runAt(r.now+offset, func() { r.sendMessage(r.nodes[1], r.nodes[0], wire.Encode(0, &wire.CheckpointRequest{})) })
			}
		})
	}
	if responseCount := runChecked(t, scenario).Traffic[wire.KindCheckpoint].MessageCount; responseCount != 2 {
		t.Errorf("30 requests in 3s got %d responses, expected 2", responseCount)
	}
}
