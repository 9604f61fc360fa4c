package testkit

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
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

func TestRestartedApplicationServesItsEarlierSnapshot(t *testing.T) {
	const interval = 4
	parameters := chain.GetDefaultParameters()
	parameters.SnapshotInterval = interval
	network, _ := NewNetwork([]chain.Weight{1}, parameters)
	fileSystem := memfs.New(1)
	first, err := OpenApplication(network, fileSystem, "state")
	testutil.RequireNoError(t, err)
	for height := 1; height <= 2*interval+1; height++ {
		payload := NewPayload(fmt.Sprint("entry ", height))
		_, _, err := first.Execute(NewBlock(network, first.GetLastCommit(), 0, payload.GetBytes(), false), payload)
		testutil.RequireNoError(t, err)
	}
	restarted, err := OpenApplication(network, fileSystem, "state")
	testutil.RequireNoError(t, err)
	expected, err := first.ReadSnapshotManifest(interval)
	testutil.RequireNoError(t, err)
	if manifest, err := restarted.ReadSnapshotManifest(interval); err != nil || !bytes.Equal(manifest, expected) {
		t.Errorf("the manifest at height %d differs after the restart, with error %v", interval, err)
	}
}
