package node

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestArchiveWithAnEmptyConfigurationDoesNotOpen(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	for _, isArchive := range []bool{true, false} {
		only.settings.Storage.Archive = isArchive
		stopNode := only.startNode(t)
		only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
		stopNode()
		testutil.RequireNoError(t, errors.Join(os.WriteFile(filepath.Join(only.directory, home.ConfigFile), nil, 0o600),
			os.RemoveAll(filepath.Join(only.directory, home.IndexDirectory))))
		opened, err := home.Open(only.directory)
		if (err != nil) != isArchive {
			t.Fatalf("Open returned %v after a start with storage.archive = %t", err, isArchive)
		} else if err == nil {
			testutil.RequireNoError(t, opened.Close())
		}
	}
}

func TestLedgerIsNotRebuiltBeyondTheDiskCap(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	only.settings.Storage.DiskCap = config.MinDiskCap
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	stopNode()
	heads, err := filepath.Glob(filepath.Join(only.directory, home.LedgerDirectory, "head-*"))
	testutil.RequireNoError(t, err)
	// The damage also gives the ledger over half of the cap.
	testutil.RequireNoError(t, os.Truncate(heads[len(heads)-1], int64(config.MinDiskCap/2)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testutil.CheckErrorContains(t, only.runNode(ctx, t.Output()), "remove the directory", "needs a storage.disk_cap of")
	only.settings.Storage.DiskCap *= 2
	only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
}
