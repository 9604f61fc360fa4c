package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// The power loss takes the blocks of the era from the store, so the start executes them from the log.
func TestStartAfterAPowerLossChecksNoSignatureOfProvenBlocks(t *testing.T) {
	t.Parallel()
	const lossTime, downtime = firstGrantTime + 3*time.Second, time.Second
	scenario := newLongEraScenario(4)
	scenario.Faults = []Fault{{Kind: FaultPowerLoss, Nodes: listIndexes(0, 4), Start: lossTime, Duration: downtime}}
	scenario.Parameters.SnapshotInterval = chain.GetDefaultParameters().SnapshotInterval
	var executedCount, trustedCount int
	scenario.script = func(r *run) {
		for at := time.Duration(0); at < lossTime; at += 5 * time.Millisecond {
			r.runAt(at, func() { r.nodes[int(at/(5*time.Millisecond))%4].application.Submit(fmt.Sprint("entry at ", at)) })
		}
		r.runAt(lossTime+downtime/2, func() {
			for _, restarted := range r.nodes {
				r.runWhen(restarted.isRunning, func() {
					executedCount += int(restarted.store.GetLastCommit().Height - restarted.store.GetLatestCheckpoint().Block.Height)
					trustedCount += restarted.application.TrustedCount - int(restarted.store.GetLatestCheckpoint().Block.Height)
				})
			}
		})
	}
	requireFault(t, runChecked(t, scenario), FaultPowerLoss)
	// The store may keep some blocks without their certificate.
	if executedCount == 0 || trustedCount < executedCount/2 {
		t.Errorf("the starts omitted the signature checks of %d of the era's %d blocks, expected at least half", trustedCount, executedCount)
	}
}
