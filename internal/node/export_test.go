package node

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// A power loss may leave a reported block in the write-ahead log only.
func TestExportIncludesBlocksThatOnlyTheLogHolds(t *testing.T) {
	t.Parallel()
	only, backup := createNodes(t, 1)[0], t.TempDir()
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	stopNode()
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(only.directory)))
	stopNode = only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	result := requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	for _, name := range []string{home.BlocksDirectory, home.LedgerDirectory} {
		path := filepath.Join(only.directory, name)
		testutil.RequireNoError(t, os.RemoveAll(path))
		testutil.RequireNoError(t, os.CopyFS(path, os.DirFS(filepath.Join(backup, name))))
	}
	summary, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"))
	if err != nil || summary.Height < result.Height || summary.Accounts.Count != 2 {
		t.Errorf("export has height %d, %d accounts and error %v, expected the account created at height %d", summary.Height, summary.Accounts.Count, err, result.Height)
	}
}
