package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// storeUncertifiedBlocks executes blockCount empty blocks in a home that has never run, and discards its signing state.
func storeUncertifiedBlocks(t *testing.T, homeDirectory string, blockCount int) {
	t.Helper()
	opened, err := home.Open(homeDirectory)
	testutil.RequireNoError(t, err)
	state, err := openState(t.Context(), opened, sigverify.New())
	testutil.RequireNoError(t, err)
	store, err := state.openStore(state.ledger, blockstore.Config{})
	testutil.RequireNoError(t, err)
	for range blockCount {
		_, err := executor.New(state.ledger, store).ExecuteBlock(pooltest.NewBlock(store.GetLastCommit(), nil), new(ledger.Payload), nil)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, errors.Join(state.Close(), opened.DiscardSigningState(), opened.Close()))
}

func TestExportAdviceWorksAfterACompleteImportOfUncertifiedBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 2
	nodes := createNodes(t, 2)
	source, target := nodes[0].directory, nodes[1].directory
	storeUncertifiedBlocks(t, source, blockCount)
	storeUncertifiedBlocks(t, target, 0)
	sourceBlocks, targetBlocks := os.DirFS(filepath.Join(source, home.BlocksDirectory)), filepath.Join(target, home.BlocksDirectory)
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(targetBlocks, "import"), sourceBlocks))
	_, err := ExportAccounts(target, filepath.Join(t.TempDir(), "accounts.csv"))
	testutil.CheckErrorContains(t, err, "end at height 0; export from their source", "helps only if", "move `import` out")

	expectExportHeight := func(homeDirectory string, expected chain.Height) {
		t.Helper()
		if summary, err := ExportAccounts(homeDirectory, filepath.Join(t.TempDir(), "accounts.csv")); err != nil || summary.Height != expected {
			t.Errorf("the export has height %d and error %v, expected height %d", summary.Height, err, expected)
		}
	}
	expectExportHeight(source, blockCount)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(targetBlocks, "import")))
	expectExportHeight(target, 0)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(targetBlocks), os.CopyFS(targetBlocks, sourceBlocks)))
	expectExportHeight(target, blockCount)
}
