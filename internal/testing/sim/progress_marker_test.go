package sim

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/signing"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
)

func (n *node) restoreDiskWithoutReboot(image *memfs.FS) {
	memory := n.memory
	n.suspendNode()
	n.forgetDurableState()
	n.disk, n.memory = image, memory
	n.resumeNode()
}

// Only an unreachable peer holds the units that the image lacks, and the stalled chain needs the validator. The image is restored twice.
func TestRestoreWithoutARebootNeverSignsTwice(t *testing.T) {
	t.Parallel()
	scenario := newRebuildScenario(1, 4)
	scenario.script = func(r *run) {
		holder, signer := r.nodes[2], r.nodes[3]
		var image *memfs.FS
		restoreImage := func() { signer.restoreDiskWithoutReboot(image.Clone()) }
		r.hideUnits(t, signer, holder, func() { image = signer.disk.Clone() }, func() {
			restoreImage()
			r.runAt(r.now+10*time.Second, restoreImage)
			r.runAt(r.now+30*time.Second, func() {
				if role := signer.getStatus().Lease.Role; role != signing.StateNeedsOverride {
					t.Errorf("the role is %s, expected %s", role, signing.StateNeedsOverride)
				}
				r.dropsMessage = nil
			})
		})
	}
	runChecked(t, scenario)
}

// The node is a validator or an observer, and no peer responds after the restore.
func TestImageWithoutARebootGivesNoOldFinalHeight(t *testing.T) {
	t.Parallel()
	for _, index := range []int{0, 4} {
		scenario := NewScenario(1, 4)
		observer := scenario.Nodes[0]
		observer.Weight, scenario.Parameters.EraRounds = 0, 200
		scenario.Nodes = append(scenario.Nodes, observer)
		scenario.script = func(r *run) {
			subject := r.nodes[index]
			var image *memfs.FS
			r.runAt(4*time.Second, func() { image = subject.disk.Clone() })
			r.runAt(6*time.Second, func() {
				reportedHeight := subject.reportedHeights[chain.NetworkThreshold]
				r.addFault(Fault{Kind: FaultPartition, Nodes: []int{index}, Duration: 6 * time.Second})
				subject.restoreDiskWithoutReboot(image)
				r.runAt(11*time.Second, func() {
					if height := subject.heights[chain.NetworkThreshold]; height >= reportedHeight || subject.continuity != replica.ContinuityLost {
						t.Errorf("node %d has height %d after %d with continuity %d, expected a known loss", index, height, reportedHeight, subject.continuity)
					}
				})
			})
		}
		requireFault(t, runChecked(t, scenario), FaultPartition)
	}
}

func TestKillAtAnyDiskOperationKeepsTheHomeID(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 4)
	for operation := range 40 {
		scenario.Faults = append(scenario.Faults, Fault{
			Kind: FaultKillAtOperation, Nodes: []int{0}, Start: time.Second + time.Duration(operation)*time.Second, Duration: 100 * time.Millisecond, Operation: 1 + operation,
		})
	}
	var firstID chain.HomeID
	scenario.script = func(r *run) {
		r.runAt(500*time.Millisecond, func() { firstID = r.nodes[0].getStatus().Lease.HomeID })
	}
	result := runChecked(t, scenario)
	if id := result.Nodes[0].Status.Lease.HomeID; id != firstID || result.FaultCounts[FaultKillAtOperation] != 40 {
		t.Errorf("the home id is %x after %d kills, expected %x after 40", id, result.FaultCounts[FaultKillAtOperation], firstID)
	}
}
