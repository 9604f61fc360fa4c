package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// readStoredHeight returns the last block that a stopped node can execute without its write-ahead log.
func (n *testNode) readStoredHeight(t *testing.T) chain.Height {
	opened, err := home.Open(n.directory)
	testutil.RequireNoError(t, err)
	state, err := openState(t.Context(), opened, sigverify.New())
	testutil.RequireNoError(t, err)
	store, err := state.openStore(state.ledger, blockstore.Config{})
	testutil.RequireNoError(t, errors.Join(err, state.Close(), opened.Close()))
	return store.GetLastCommit().Height
}

// createHomeWithUnsyncedTransfer returns a stopped validator whose store has lost the block of a final transfer.
// A power loss cannot take a block of an earlier era, so the transfer follows the grant of the lease, which ends one.
func createHomeWithUnsyncedTransfer(t *testing.T, earlierSteps ...func(*testNode)) (*testNode, client.Result) {
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds = 2048
	only := createNodesWithParameters(t, []chain.Weight{1}, parameters)[0]
	stopNode := only.startNode(t)
	only.waitForRole(t, "holder", 0)
	for _, runStep := range earlierSteps {
		runStep(only)
	}
	activePath := only.getBlockFilePath("0000000000000001.active")
	syncedBlocks, err := os.ReadFile(activePath)
	testutil.RequireNoError(t, err)
	result := requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	testutil.RequireNoError(t, errors.Join(os.WriteFile(activePath, syncedBlocks, 0o600),
		os.RemoveAll(only.getBlockFilePath("certificate")), os.RemoveAll(filepath.Join(only.directory, home.LedgerDirectory))))
	if storedHeight := only.readStoredHeight(t); storedHeight >= result.Height {
		t.Fatalf("the store ends at height %d, expected it to lack block %d", storedHeight, result.Height)
	}
	return only, result
}

// A power loss may leave a reported block in the write-ahead log only.
func TestExportIncludesBlocksThatOnlyTheLogHolds(t *testing.T) {
	t.Parallel()
	only, result := createHomeWithUnsyncedTransfer(t)
	summary, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	if err != nil || summary.Height < result.Height || summary.Accounts.Count != 3 {
		t.Errorf("export has height %d, %d accounts and error %v, expected the payer, the treasury and the account created at height %d", summary.Height, summary.Accounts.Count, err, result.Height)
	}
}

func TestExportRefusesAHomeBelowAnImportedCertificate(t *testing.T) {
	t.Parallel()
	only, backup := createNodes(t, 1)[0], t.TempDir()
	blocksDirectory := filepath.Join(only.directory, home.BlocksDirectory)
	dataDirectory, importDirectory := filepath.Dir(blocksDirectory), filepath.Join(blocksDirectory, "import")
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	stopNode()
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	stopNode = only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	nodeClient := only.newClient(t, "http", nil)
	id := requireFinalTransfer(t, nodeClient, only.key).ID
	testutil.RequireNoError(t, waitForVerdict(func() error {
		_, _, err := nodeClient.GetProof(t.Context(), id, 0)
		return err
	}))
	stopNode()
	certificate, err := os.ReadFile(filepath.Join(blocksDirectory, "certificate"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.RemoveAll(dataDirectory))
	testutil.RequireNoError(t, os.CopyFS(dataDirectory, os.DirFS(backup)))
	testutil.RequireNoError(t, os.Mkdir(importDirectory, 0o700))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(importDirectory, "certificate"), certificate, 0o600))
	_, err = ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	testutil.CheckErrorContains(t, err, "shows that height")
	testutil.RequireNoError(t, os.RemoveAll(importDirectory))
	_, err = ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	testutil.RequireNoError(t, err)
}

func TestExportRefusesAHomeBelowImportedBlocksWithoutACertificate(t *testing.T) {
	t.Parallel()
	only, backup := createNodes(t, 1)[0], t.TempDir()
	blocksDirectory := filepath.Join(only.directory, home.BlocksDirectory)
	dataDirectory, importDirectory := filepath.Dir(blocksDirectory), filepath.Join(blocksDirectory, "import")
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	stopNode()
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
	stopNode = only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	result := requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	sourceDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(sourceDirectory, os.DirFS(blocksDirectory)))
	testutil.RequireNoError(t, os.Remove(filepath.Join(sourceDirectory, "certificate")))
	testutil.RequireNoError(t, os.RemoveAll(dataDirectory))
	testutil.RequireNoError(t, os.CopyFS(dataDirectory, os.DirFS(backup)))
	testutil.RequireNoError(t, os.CopyFS(importDirectory, os.DirFS(sourceDirectory)))
	// After 32 further blocks, the segment has a certificate that proves the transfer.
	if summary, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true); summary.Height < result.Height {
		testutil.CheckErrorContains(t, err, "has blocks up to height")
	}
	testutil.RequireNoError(t, os.RemoveAll(importDirectory))
	_, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	testutil.RequireNoError(t, err)
}
