package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const slowSyncDuration = 10 * time.Millisecond

// slowSyncFS delays each sync of a directory or a new file by slowSyncDuration.
type slowSyncFS struct{ storage.FS }

type slowSyncFile struct{ storage.File }

func (s slowSyncFS) Create(path string) (storage.File, error) {
	file, err := s.FS.Create(path)
	return slowSyncFile{file}, err
}

func (s slowSyncFS) SyncDirectory(directory string) error {
	time.Sleep(slowSyncDuration)
	return s.FS.SyncDirectory(directory)
}

func (f slowSyncFile) Sync() error {
	time.Sleep(slowSyncDuration)
	return f.File.Sync()
}

// An archive executes every block that it has missed, and so waits for every snapshot to become durable.
func TestKnownIssueSnapshotSyncsLimitTheCatchUpOfAnArchive(t *testing.T) {
	const blockCount, minRound = 128, 25 * time.Millisecond
	var duration time.Duration
	testutil.RunInBubble(t, func(t *testing.T) {
		config := newTestConfig()
		config.FS, config.IsArchive, config.Network.Parameters.SnapshotInterval = slowSyncFS{config.FS}, true, 4
		start := time.Now()
		generateSpecifiedChain(t, config, chainSpecification{seed: 1, lastHeight: blockCount, blockInterval: minRound})
		duration = time.Since(start)
	})
	testutil.ExpectFailure(t, "with a snapshot_interval of 4, an archive executes blocks barely faster than the chain grows", func() error {
		if duration > blockCount*minRound/4 {
			return fmt.Errorf("%d blocks took %s, and the chain needs %s for them", blockCount, duration, blockCount*minRound)
		}
		return nil
	})
}
