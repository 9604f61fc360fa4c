package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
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

// The store's latest certificate is not synced, so a validator can restart with an older one.
func TestObserverThatLostDataNeverReportsALowerHeightWhileItsPeersRestart(t *testing.T) {
	t.Parallel()
	const observerIndex, faultTime, downtime = 4, 1900 * time.Millisecond, time.Second
	const resumeTime = faultTime + downtime + 4*time.Second
	for _, kind := range []FaultKind{FaultWipeBlocks, FaultWipeDisk} {
		scenario := newLongEraScenario(4)
		observer := scenario.Nodes[0]
		observer.Weight = 0
		scenario.Nodes, scenario.Parameters.SnapshotInterval = append(scenario.Nodes, observer), 1024
		scenario.Faults = []Fault{
			{Kind: FaultKill, Nodes: listIndexes(0, 4), Start: faultTime, Duration: downtime},
			{Kind: kind, Nodes: []int{observerIndex}, Start: faultTime, Duration: downtime},
		}
		scenario.script = func(r *run) {
			subject := r.nodes[observerIndex]
			for _, validator := range r.nodes[:observerIndex] {
				rollBackCertificate(t, r, validator, faultTime-downtime/2, faultTime+downtime/2)
			}
			r.dropsMessage = func(_, _ *node, message []byte) bool {
				return r.now > faultTime && r.now < resumeTime && message[0] == wire.KindStartupResponse
			}
			var reportedHeight chain.Height
			r.runAt(faultTime-time.Millisecond, func() { reportedHeight = subject.heights[chain.NetworkThreshold] })
			r.runAt(faultTime+downtime, func() {
				r.repeatUntil(func() bool {
					if !subject.isRunning() || !subject.continuity.AllowsFinalHeight() {
						return false
					}
					if height := subject.heights[chain.NetworkThreshold]; height < reportedHeight {
						t.Errorf("%s: at %s the observer reports height %d after %d", kind, r.now, height, reportedHeight)
					}
					return true
				})
			})
		}
		requireFault(t, runChecked(t, scenario), kind)
	}
}
