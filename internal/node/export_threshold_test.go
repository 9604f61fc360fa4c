package node

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// Three validators of four reach 41%, and the observer's own threshold is 60%. Its log holds no payloads.
func TestExportRefusesTheLossOfBlocksBelowTheNodeThreshold(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 4)
	observer := nodes[3]
	observer.directory, observer.settings.Consensus.ThresholdPercent = t.TempDir(), 60
	_, err := home.Create(observer.directory, home.CreateOptions{GenesisPath: filepath.Join(nodes[0].directory, genesis.FileName)})
	testutil.RequireNoError(t, err)
	for _, validator := range nodes[:3] {
		validator.startNode(t)
	}
	stopObserver := observer.startNode(t)
	testutil.WaitUntil(t, testTimeout, "the observer reports block 1 as final", func() bool {
		response, err := http.Post("http://"+observer.settings.API.ListenAddress+rpc.PathPrefix+"ReadBlocks",
			"application/json", strings.NewReader(`{"range":{"to_height":1},"wait_ms":1000}`))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), `"hash"`)
	})
	stopObserver()
	testutil.RequireNoError(t, errors.Join(
		os.RemoveAll(filepath.Join(observer.directory, home.BlocksDirectory)), os.RemoveAll(filepath.Join(observer.directory, home.LedgerDirectory))))
	_, err = ExportAccounts(observer.directory, filepath.Join(t.TempDir(), "accounts.csv"), true)
	testutil.CheckErrorContains(t, err, "its accounts and blocks now end at height 0")
}
