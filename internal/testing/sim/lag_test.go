package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
)

func TestOnlyADelayedValidatorEstimatesALag(t *testing.T) {
	t.Parallel()
	const delay, duration, sampleInterval = 600 * time.Millisecond, 6 * time.Second, 50 * time.Millisecond
	scenario := newSlowLinkScenario(8, duration)
	var sampleCount, laggingCount int
	scenario.script = func(r *run) {
		r.delayProposals(t, func(*wire.Proposal) time.Duration { return delay })
		for at := duration / 2; at < duration; at += sampleInterval {
			r.runAt(at, func() {
				sampleCount++
				if lag := r.nodes[0].replica.EstimateLag(); lag > delay*2/3 && lag < 2*delay {
					laggingCount++
				}
				for _, punctual := range r.nodes[1:] {
					if lag := punctual.replica.EstimateLag(); lag != 0 {
						t.Errorf("validator %d estimates a lag of %s at %s, expected 0", punctual.id, lag, at)
					}
				}
			})
		}
	}
	runChecked(t, scenario)
	if sampleCount == 0 || laggingCount < sampleCount*3/4 {
		t.Errorf("validator 0 estimates a lag near %s in %d of %d samples, expected three quarters", delay, laggingCount, sampleCount)
	}
}

// A batch for the receiver's own block would rarely meet a leader in time, because it is kept for only a few blocks.
func TestValidatorOutsideTheLiveRoundsSendsEachEntryOnce(t *testing.T) {
	t.Parallel()
	const entryCount, entryInterval, maxDelay = 10, 300 * time.Millisecond, time.Second
	scenario := NewScenario(1, 7)
	scenario.Parameters.EraRounds, scenario.EraChanges, scenario.SubmitInterval = 64, 1, 0
	scenario.Faults = []Fault{{Kind: FaultKill, Nodes: []int{3}, Start: time.Second, Duration: 10 * time.Second}}
	copyCount := 0
	scenario.script = func(r *run) {
		subject := r.nodes[3]
		r.dropsMessage = func(sender, receiver *node, message []byte) bool {
			if sender == subject {
				copyCount += bytes.Count(message, []byte("relayed entry"))
			}
			return receiver == subject && r.now > time.Second && wire.IsBoundToEra(message[0])
		}
		r.runWhen(func() bool { return subject.getStatus().State == replica.StateObserving && r.now > 11*time.Second }, func() {
			for index := range time.Duration(entryCount) {
				entry := fmt.Sprint("relayed entry ", int(index))
				r.runAt(r.now+index*entryInterval, func() {
					if lag := subject.replica.EstimateLag(); lag == 0 {
						t.Error("validator 3 estimates no lag")
					}
					subject.application.Submit(entry)
					subject.scheduleBatchEnd()
				})
				r.runAt(r.now+index*entryInterval+maxDelay, func() {
					if !r.nodes[0].application.IsExecuted(entry) {
						t.Errorf("%s is not executed after %s", entry, maxDelay)
					}
				})
			}
			r.runAt(r.now+entryCount*entryInterval+maxDelay, func() { r.dropsMessage = nil })
		})
	}
	requireFault(t, runChecked(t, scenario), FaultKill)
	if copyCount < entryCount || copyCount > entryCount*3/2 {
		t.Errorf("validator 3 has sent %d copies of %d entries, expected about one of each", copyCount, entryCount)
	}
}

// Clients that choose nodes at random would find none if a fault of the whole network looked like a lag.
func TestMostValidatorsEstimateNoLagAfterAnOutage(t *testing.T) {
	t.Parallel()
	const validatorCount, faultStart, faultDuration, duration = 16, 4 * time.Second, 6 * time.Second, 18 * time.Second
	const sampleInterval, minLag = 20 * time.Millisecond, 250 * time.Millisecond
	for _, fault := range []Fault{
		{Kind: FaultKill, Nodes: listIndexes(0, validatorCount)},
		{Kind: FaultKill, Nodes: listIndexes(0, validatorCount/2)},
		{Kind: FaultPause, Nodes: listIndexes(0, validatorCount)},
		{Kind: FaultPartition, Nodes: listIndexes(0, validatorCount/2)},
	} {
		scenario := newSlowLinkScenario(validatorCount, duration)
		fault.Start, fault.Duration = faultStart, faultDuration
		scenario.Faults = []Fault{fault}
		hasLagged := map[*node]bool{}
		scenario.script = func(r *run) {
			for at := time.Duration(0); at < duration; at += sampleInterval {
				r.runAt(at, func() {
					for _, sampled := range r.nodes {
						if sampled.isRunning() && sampled.replica.EstimateLag() > minLag {
							hasLagged[sampled] = true
						}
					}
				})
			}
		}
		requireFault(t, runChecked(t, scenario), fault.Kind)
		if len(hasLagged) > validatorCount/3 {
			t.Errorf("%s of %d: %d validators have estimated a lag, expected at most a third", fault.Kind, len(fault.Nodes), len(hasLagged))
		}
	}
}
