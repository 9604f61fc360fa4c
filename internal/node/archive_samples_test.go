package node

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/samplestore"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A start executes only the blocks above the ledger's stored state. The copy of the samples stands for a crash.
func TestArchiveSyncsItsSamplesBeforeItStoresASnapshot(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.SnapshotInterval = 16
	archive := createNodesWithParameters(t, []chain.Weight{1}, parameters)[0]
	archive.settings.Storage.Archive, archive.settings.Consensus.IdleRound = true, archive.settings.Consensus.MinRound
	archive.startNode(t)
	archive.waitForMetricsPage(t, "/readyz/archive", http.StatusOK, "")
	testutil.WaitUntil(t, testTimeout, "the ledger has stored the first snapshot", func() bool {
		_, err := os.Stat(filepath.Join(archive.directory, home.LedgerDirectory, "head-00000000000000000016"))
		return err == nil
	})
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(archive.directory, home.IndexDirectory, "samples"))))
	status, err := archive.newClient(t, "http", nil).GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	samples := samplestore.Open(samplestore.Config{FS: storage.OSFS{}, Directory: directory, ChainID: status.ChainID, Logger: slog.New(slog.DiscardHandler)})
	if gaps := samples.ListGaps(chain.HeightRange{First: 1, Last: parameters.SnapshotInterval}); len(gaps) != 0 {
		t.Errorf("the samples at heights %s are not durable, although the state at height %d is", gaps, parameters.SnapshotInterval)
	}
}
