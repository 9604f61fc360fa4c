package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const shortSnapshotInterval = 16

func (n *testNode) exportAccounts(t *testing.T) error {
	_, err := ExportAccounts(n.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	return err
}

func (n *testNode) getBlockFilePath(name string) string {
	return filepath.Join(n.directory, home.BlocksDirectory, name)
}

// createUncertifiedHome returns a stopped validator with one sealed segment of empty blocks for each of snapshotCount snapshots.
func createUncertifiedHome(t *testing.T, snapshotCount int) *testNode {
	parameters := chain.GetDefaultParameters()
	parameters.SnapshotInterval, parameters.EraRounds = shortSnapshotInterval, shortSnapshotInterval
	only := createNodesWithParameters(t, []chain.Weight{1}, parameters)[0]
	opened, err := home.Open(only.directory)
	testutil.RequireNoError(t, err)
	state, err := openState(t.Context(), opened, sigverify.New())
	testutil.RequireNoError(t, err)
	store, err := state.openStore(state.ledger, blockstore.Config{})
	testutil.RequireNoError(t, err)
	for range snapshotCount {
		for index := range shortSnapshotInterval {
			payload, err := state.ledger.DecodePayload(nil)
			testutil.RequireNoError(t, err)
			block := testkit.NewBlock(opened.Network, store.GetLastCommit(), 0, nil, index == shortSnapshotInterval-1)
			_, err = executor.New(state.ledger, store).ExecuteBlock(block, payload, nil)
			testutil.RequireNoError(t, err)
		}
		testutil.RequireNoError(t, store.ContinueFrom(store.GetLastCommit()))
	}
	testutil.RequireNoError(t, errors.Join(state.Close(), opened.Close()))
	return only
}

// imitateThirdRelease makes the next migration distrust the segments.
func (n *testNode) imitateThirdRelease(t *testing.T) {
	testutil.RequireNoError(t, errors.Join(os.WriteFile(n.getBlockFilePath("version1-verified"), nil, 0o600),
		os.RemoveAll(filepath.Join(n.directory, home.DataDirectory, "format-version"))))
}

func TestExportRefusesALedgerAtAnUnanchoredBlockOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	only := createUncertifiedHome(t, 3)
	testutil.RequireNoError(t, only.exportAccounts(t))
	only.imitateThirdRelease(t)
	for range 2 {
		testutil.CheckErrorContains(t, only.exportAccounts(t), "no certificate proves")
	}
}

func TestCanceledStartReadsNoFileThatTheMigrationSetAside(t *testing.T) {
	t.Parallel()
	only := createUncertifiedHome(t, 3)
	only.imitateThirdRelease(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var log strings.Builder
	testutil.RequireNoError(t, only.runNode(ctx, &log))
	if paths, _ := filepath.Glob(only.getBlockFilePath("*.unproven")); len(paths) != 3 || strings.Contains(log.String(), "cannot verify yet") {
		t.Errorf("the unproven files are %v, expected 3 and no merge in the log:\n%s", paths, &log)
	}
}

func TestExportDoesNotPrune(t *testing.T) {
	t.Parallel()
	only := createUncertifiedHome(t, 8)
	only.settings.Storage.DiskCap = config.MinDiskCap
	path := only.getBlockFilePath(fmt.Sprintf("%016x-%016x.blocks", 1, shortSnapshotInterval))
	testutil.RequireNoError(t, errors.Join(only.settings.Save(filepath.Join(only.directory, home.ConfigFile)), os.Truncate(path, int64(config.MinDiskCap))))
	testutil.RequireNoError(t, only.exportAccounts(t))
	_, err := os.Stat(path)
	testutil.RequireNoError(t, err)
}

func TestExportRefusesABatchFileFromBeforeTheLastRotation(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	directory := filepath.Join(only.directory, home.SigningDirectory)
	var records [][]byte
	log, err := wal.OpenLog(storage.OSFS{}, directory, func(record []byte) error {
		records = append(records, record)
		return nil
	})
	testutil.RequireNoError(t, err)
	// This batch makes the file so large that it does not grow again.
	log.Append(make([]byte, wal.MaxRecordSize))
	testutil.RequireNoError(t, log.Sync())
	path := filepath.Join(directory, "log.batches")
	backup, err := os.ReadFile(path)
	testutil.RequireNoError(t, errors.Join(err, log.Rotate(records...), log.Close()))
	stopNode := only.startNode(t)
	only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
	requireFinalTransfer(t, only.newClient(t, "http", nil), only.key)
	stopNode()
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path, backup, 0o600), os.RemoveAll(filepath.Join(only.directory, home.BlocksDirectory))))
	testutil.CheckErrorContains(t, only.exportAccounts(t), "it is an older copy")
	// The salt stamps suffice.
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "end-offset")))
	testutil.CheckErrorContains(t, only.exportAccounts(t), "does not belong to the head file")
}

func TestExportRefusesTheZeroedBatchFileOfAnObserver(t *testing.T) {
	t.Parallel()
	observer := &testNode{directory: t.TempDir()}
	_, err := home.Create(observer.directory, home.CreateOptions{GenesisPath: filepath.Join(createNodes(t, 1)[0].directory, genesis.FileName), Key: keys.Generate()})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, observer.exportAccounts(t))
	path := filepath.Join(observer.directory, home.SigningDirectory, "log.batches")
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, errors.Join(err, os.WriteFile(path, make([]byte, len(content)), 0o600)))
	testutil.CheckErrorContains(t, observer.exportAccounts(t), "was overwritten")
}
