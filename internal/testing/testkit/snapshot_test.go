package testkit

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A peer restores only a certified snapshot, and the blocks after a checkpoint may have no certificate.
func TestApplicationKeepsTheSnapshotThatTheLastCheckpointNames(t *testing.T) {
	const interval, checkpointHeight = 4, 8
	parameters := chain.GetDefaultParameters()
	parameters.SnapshotInterval = interval
	network, _ := NewNetwork([]chain.Weight{1}, parameters)
	application, payload := NewApplication(network), NewPayload()
	for height := 1; height <= checkpointHeight+4*interval; height++ {
		block := NewBlock(network, application.GetLastCommit(), 0, payload.GetBytes(), height == checkpointHeight)
		if _, _, err := application.Execute(block, payload); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := application.ReadSnapshotManifest(checkpointHeight - interval); err != nil {
		t.Errorf("the snapshot of the checkpoint is not served: %v", err)
	}
	if _, err := application.ReadSnapshotManifest(checkpointHeight); err == nil {
		t.Errorf("the obsolete snapshot at height %d is still served", checkpointHeight)
	}
}
