package node

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestKnownIssueExportRefusesAnIntactLogWithoutABatch(t *testing.T) {
	only := createNodes(t, 1)[0]
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	stopNode()
	directory := filepath.Join(only.directory, home.SigningDirectory)
	var records [][]byte
	log, err := wal.OpenLog(storage.OSFS{}, directory, func(record []byte) error {
		records = append(records, slices.Clone(record))
		return nil
	})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Close())
	// A new log has all its records in the head file.
	testutil.RequireNoError(t, wal.CreateLog(storage.OSFS{}, directory, records...))
	testutil.ExpectFailure(t, "export takes a batch file without a batch for an overwritten one", func() error {
		_, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"))
		return err
	})
}
