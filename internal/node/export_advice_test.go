package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestExportAdviceWorksAfterACompleteImportOfUncertifiedBlocks(t *testing.T) {
	t.Parallel()
	const segmentCount, blockCount = 3, 48
	only, sourceDirectory := createUncertifiedHome(t, segmentCount), t.TempDir()
	expectExportHeight := func(expected chain.Height) {
		t.Helper()
		if summary, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true); err != nil || summary.Height != expected {
			t.Errorf("the export has height %d and error %v, expected height %d", summary.Height, err, expected)
		}
	}
	// The home is first the source, and then the importer.
	expectExportHeight(blockCount)
	blocksDirectory, importDirectory := only.getBlockFilePath("."), only.getBlockFilePath("import")
	testutil.RequireNoError(t, errors.Join(os.CopyFS(sourceDirectory, os.DirFS(blocksDirectory)), os.RemoveAll(blocksDirectory),
		os.RemoveAll(filepath.Join(only.directory, home.LedgerDirectory)), os.CopyFS(importDirectory, os.DirFS(sourceDirectory))))
	testutil.CheckErrorContains(t, only.exportAccounts(t), "end at height 0; export from their source", "helps only if", "move `import` out")
	testutil.RequireNoError(t, os.RemoveAll(importDirectory))
	expectExportHeight(0)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(blocksDirectory), os.CopyFS(blocksDirectory, os.DirFS(sourceDirectory))))
	expectExportHeight(blockCount)
}
