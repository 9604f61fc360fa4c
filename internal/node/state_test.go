package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The damage is found while the stored blocks are executed again.
func TestErrorOfADamagedLedgerDoesNotNameTheBlocksDirectory(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	ledgerDirectory, backup := filepath.Join(only.directory, home.LedgerDirectory), t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(ledgerDirectory)))
	requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(ledgerDirectory), os.Rename(backup, ledgerDirectory)))
	paths, _ := filepath.Glob(filepath.Join(ledgerDirectory, "base-*"))
	content, err := os.ReadFile(paths[0])
	testutil.RequireNoError(t, err)
	content[0] ^= 1
	testutil.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))

	_, err = ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	testutil.CheckErrorContains(t, err, "remove the directory "+ledgerDirectory)
	if !errors.Is(err, ledger.ErrCorrupt) || strings.Contains(err.Error(), home.BlocksDirectory) {
		t.Errorf("error is %q, expected ErrCorrupt without %s", err, home.BlocksDirectory)
	}
}
