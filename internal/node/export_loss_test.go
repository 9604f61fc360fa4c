package node

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestExportWithoutALogRefusesKnownLosses(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	for range 2 {
		requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	}
	stopNode()
	getPath := func(name string) string { return filepath.Join(only.directory, name) }
	flipBit := func(name string, offset int) {
		content, err := os.ReadFile(getPath(name))
		testutil.RequireNoError(t, err)
		content[offset] ^= 1
		testutil.RequireNoError(t, os.WriteFile(getPath(name), content, 0o600))
	}
	requireRefusal := func(expectedText string) {
		t.Helper()
		_, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
		testutil.CheckErrorContains(t, err, expectedText)
	}
	flipBit(home.BlocksDirectory+"/0000000000000001.active", 150)
	flipBit(home.SigningDirectory+"/log", 60)
	requireRefusal("write-ahead log is damaged")
	testutil.RequireNoError(t, errors.Join(
		storage.RemoveFiles(storage.OSFS{}, getPath(home.SigningDirectory)), os.RemoveAll(getPath(home.LedgerDirectory))))
	requireRefusal("is final, but its accounts and blocks now end at height 0")
	testutil.RequireNoError(t, os.RemoveAll(getPath(home.DataDirectory)))
	requireRefusal("neither blocks nor a write-ahead log")
}

func TestExportRefusesAMissingLogUntilItIsDiscarded(t *testing.T) {
	t.Parallel()
	for _, lostPath := range []string{home.SigningDirectory, home.SigningDirectory + "/log"} {
		only := createNodes(t, 1)[0]
		stopNode := only.startNode(t)
		only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
		requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
		stopNode()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(only.directory, lostPath)))
		outputPath := filepath.Join(t.TempDir(), "accounts.csv")
		for range 2 {
			_, err := ExportAccounts(only.directory, outputPath, true)
			testutil.CheckErrorContains(t, err, "write-ahead log is missing", "discard-signing-state")
		}
		opened, err := home.Open(only.directory)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(opened.DiscardSigningState(), opened.Close()))
		_, err = ExportAccounts(only.directory, outputPath, true)
		testutil.RequireNoError(t, err)
	}
}

func TestExportRefusesAZeroedBatchFile(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	path := filepath.Join(only.directory, home.SigningDirectory, "log.batches")
	content, err := os.ReadFile(path)
	clear(content)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(path, content, 0o600), os.RemoveAll(filepath.Join(only.directory, home.BlocksDirectory))))
	for range 2 {
		_, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
		testutil.CheckErrorContains(t, err, "was overwritten")
	}
}

func TestExportRefusesEmptyDataDirectories(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	// A start ends the effect of an earlier discard.
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(only.directory, "data/signing-discarded"), nil, 0o600))
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	for _, name := range []string{home.BlocksDirectory, home.SigningDirectory, home.LedgerDirectory} {
		path := filepath.Join(only.directory, name)
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)))
	}
	_, err := ExportAccounts(only.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	testutil.CheckErrorContains(t, err, "write-ahead log is missing", "discard-signing-state")
}

func TestExportRefusesAnOlderBatchFileOfTheSameEra(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds = 2048
	only := createNodesWithParameters(t, []chain.Weight{1}, parameters)[0]
	path := filepath.Join(only.directory, home.SigningDirectory, "log.batches")
	var contents [2][]byte
	for index := range contents {
		stopNode := only.startNode(t)
		only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
		requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
		stopNode()
		var err error
		contents[index], err = os.ReadFile(path)
		testutil.RequireNoError(t, err)
	}
	// A shorter file would be damage already.
	older := append(contents[0], make([]byte, max(0, len(contents[1])-len(contents[0])))...)
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, older, 0o600), os.RemoveAll(filepath.Join(only.directory, home.BlocksDirectory))))
	for range 2 {
		testutil.CheckErrorContains(t, only.exportAccounts(t), "it is an older copy", "discard-signing-state")
	}
}
