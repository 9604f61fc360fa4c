package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// rollBackCertificate resets the file of subject's latest certificate, at restoreTime, to its content at backupTime.
func rollBackCertificate(t *testing.T, r *run, subject *node, backupTime, restoreTime time.Duration) {
	const path = blockDirectory + "/certificate"
	r.runAt(backupTime, func() {
		content, err := storage.ReadFile(subject.disk, path)
		testutil.RequireNoError(t, err)
		r.runAt(restoreTime, func() { testutil.RequireNoError(t, storage.WriteFile(subject.disk, path, content)) })
	})
}

func mayBeStartupResponse(message []byte) bool {
	return message[0] == wire.KindStartupResponse || message[0] == replica.KindRelayedMessage
}

// The store's latest certificate is not synced, so a validator can restart with an older one.
func TestObserverThatLostDataNeverReportsALowerHeightWhileItsPeersRestart(t *testing.T) {
	t.Parallel()
	const faultTime, downtime = 1900 * time.Millisecond, time.Second
	const resumeTime = faultTime + downtime + 4*time.Second
	for _, kind := range []FaultKind{FaultWipeBlocks, FaultWipeDisk} {
		scenario, observerIndex := newObserverLossScenario()
		scenario.Faults = []Fault{
			{Kind: FaultKill, Nodes: listIndexes(0, 4), Start: faultTime, Duration: downtime},
			{Kind: kind, Nodes: []int{observerIndex}, Start: faultTime, Duration: downtime},
		}
		scenario.script = func(r *run) {
			for _, validator := range r.nodes[:observerIndex] {
				rollBackCertificate(t, r, validator, faultTime-downtime/2, faultTime+downtime/2)
			}
			r.dropsMessage = func(_, _ *node, message []byte) bool {
				return r.now > faultTime && r.now < resumeTime && mayBeStartupResponse(message)
			}
			r.runAt(faultTime-time.Millisecond, func() { r.requireNoLowerHeight(t, r.nodes[observerIndex], resumeTime) })
		}
		requireFault(t, runChecked(t, scenario), kind)
	}
}

// Only validator 0 has the certificate that the observer reported last, and it returns after the others.
func TestObserverThatLostDataWaitsWhileRestartedPeersProveALowerHeight(t *testing.T) {
	t.Parallel()
	const downtime, holderDowntime = time.Second, 5 * time.Second
	for _, kind := range []FaultKind{FaultWipeBlocks, FaultWipeDisk} {
		scenario, observerIndex := newObserverLossScenario()
		for index := 1; index < observerIndex; index++ {
			scenario.Nodes[index].Latency = 40 * time.Millisecond
		}
		scenario.script = func(r *run) {
			subject := r.nodes[observerIndex]
			isAhead := func() bool {
				return subject.heights[chain.NetworkThreshold] >= 10 && !slices.ContainsFunc(r.nodes[1:observerIndex], func(peer *node) bool {
					return peer.certifiedHeights[chain.NetworkThreshold] >= subject.heights[chain.NetworkThreshold]
				})
			}
			r.runWhen(isAhead, func() {
				reportedHeight, resumeTime := subject.heights[chain.NetworkThreshold], r.now+holderDowntime
				r.requireNoLowerHeight(t, subject, resumeTime)
				r.dropsMessage = func(_, _ *node, message []byte) bool {
					return r.now < resumeTime && mayBeStartupResponse(message)
				}
				r.addFault(Fault{Kind: FaultKill, Nodes: []int{0}, Duration: holderDowntime})
				r.addFault(Fault{Kind: FaultKill, Nodes: []int{1, 2, 3}, Duration: downtime})
				r.addFault(Fault{Kind: kind, Nodes: []int{observerIndex}, Duration: downtime})
				r.runAt(resumeTime-time.Millisecond, func() {
					if height := r.nodes[1].certifiedHeights[chain.NetworkThreshold]; height == 0 || height >= reportedHeight {
						t.Errorf("%s: the peers prove height %d, expected 1 to %d", kind, height, reportedHeight-1)
					}
				})
			})
		}
		requireFault(t, runChecked(t, scenario), kind)
	}
}

func newObserverLossScenario() (scenario *Scenario, observerIndex int) {
	scenario = newLongEraScenario(4)
	observer := scenario.Nodes[0]
	observer.Weight = 0
	scenario.Nodes, scenario.Parameters.SnapshotInterval = append(scenario.Nodes, observer), 1024
	return scenario, len(scenario.Nodes) - 1
}

// requireNoLowerHeight checks each final height that subject may give a client, up to the first after endTime,
// against its current one.
func (r *run) requireNoLowerHeight(t *testing.T, subject *node, endTime time.Duration) {
	reportedHeight := subject.heights[chain.NetworkThreshold]
	r.repeatUntil(func() bool {
		if !subject.isRunning() || !subject.continuity.AllowsFinalHeight() {
			return false
		}
		height := subject.heights[chain.NetworkThreshold]
		if height < reportedHeight {
			t.Errorf("at %s node %d reports height %d after %d", r.now, subject.id, height, reportedHeight)
		}
		return height < reportedHeight || r.now > endTime
	})
}
