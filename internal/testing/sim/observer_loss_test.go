package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// A killed validator restarts with a certificate that is up to a second older than its last one.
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
			r.dropsMessage = func(_, _ *node, message []byte) bool {
				return r.now > faultTime && r.now < resumeTime && message[0] == wire.KindStartupAnswer
			}
			var reportedHeight chain.Height
			r.runAt(faultTime-time.Millisecond, func() { reportedHeight = subject.heights[chain.NetworkThreshold] })
			r.runAt(resumeTime, func() {
				if height := subject.store.GetLastCommit().Height; height >= reportedHeight {
					t.Errorf("%s: the peers proved height %d, expected less than %d", kind, height, reportedHeight)
				}
				if height := subject.heights[chain.NetworkThreshold]; height != 0 {
					t.Errorf("%s: the observer reports height %d after %d", kind, height, reportedHeight)
				}
			})
		}
		requireFault(t, runChecked(t, scenario), kind)
	}
}
