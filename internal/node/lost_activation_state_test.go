package node

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// proveActivationState returns the first result that does not follow from a stall of the chain.
func (n *testNode) proveActivationState(t *testing.T) (err error) {
	nodeClient := n.newClient(t, "http", nil)
	testutil.WaitUntil(t, testTimeout, "the archive has responded", func() bool {
		_, err = nodeClient.GetActivationNonce(t.Context(), n.key.GetPublicKey())
		return err == nil || strings.Contains(err.Error(), "not supported")
	})
	return err
}

// waitForSnapshot waits until a commit names a snapshot that is at least distance above the last block before rules version 2.
func (n *testNode) waitForSnapshot(t *testing.T, distance chain.Height) {
	var activationHeight chain.Height
	for block, err := range n.newClient(t, "http", nil).StreamBlocks(t.Context(), client.BlockRange{HeadersOnly: true}) {
		if testutil.RequireNoError(t, err); block.Time.IsZero() {
			activationHeight = block.Commit.Height
		} else if block.Commit.SnapshotHeight >= activationHeight+distance {
			return
		}
	}
}

// requireRebuiltStates requires that the archive n proves the activation state as soon as it is ready.
func (n *testNode) requireRebuiltStates(t *testing.T) {
	n.waitForMetricsPage(t, "/readyz/archive", http.StatusOK, "")
	testutil.RequireNoError(t, n.proveActivationState(t))
	n.waitForMetricsPage(t, "/metrics", http.StatusOK, "bulrush_archive_missing_states 0\n")
}

func TestArchiveThatRestoredASnapshotRebuildsTheActivationState(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.Rules, parameters.TransferFee, parameters.SnapshotInterval, parameters.EraRounds = chain.RulesVersion1, 0, 16, 8
	nodes := createNodesWithParameters(t, []chain.Weight{1000, 1}, parameters)
	source, late := nodes[0], nodes[1]
	source.settings.Storage.Archive, source.settings.Consensus.IdleRound = true, source.settings.Consensus.MinRound
	source.startNode(t)
	source.waitForMetricsPage(t, "/readyz/archive", http.StatusOK, "")
	source.waitForSnapshot(t, 4*parameters.SnapshotInterval)
	testutil.RequireNoError(t, source.proveActivationState(t))

	// An archive restores a snapshot only once its peers have pruned. Another node does so at this distance.
	stopLate := late.startNode(t)
	late.waitForMetricsPage(t, "/readyz", http.StatusOK, "")
	testutil.CheckErrorContains(t, late.proveActivationState(t), "not supported")
	stopLate()
	late.settings.Storage.Archive, late.settings.Storage.ArchiveSources = true, []string{"http://" + source.settings.API.ListenAddress}
	late.startNode(t)
	late.requireRebuiltStates(t)
}

func TestArchiveRebuildsADamagedActivationState(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.SnapshotInterval = 16
	archive := createNodesWithParameters(t, []chain.Weight{1}, parameters)[0]
	archive.settings.Storage.Archive = true
	stopNode := archive.startNode(t)
	archive.waitForMetricsPage(t, "/readyz/archive", http.StatusOK, "")
	archive.waitForSnapshot(t, 1)
	testutil.RequireNoError(t, archive.proveActivationState(t))
	stopNode()

	path := filepath.Join(archive.directory, home.LedgerDirectory, fmt.Sprintf("head-%020d", 0))
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	content[len(content)/2] ^= 1
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	// The rebuild cannot start without the genesis accounts.
	accountsPath := filepath.Join(archive.directory, genesis.AccountsFileName)
	testutil.RequireNoError(t, os.Rename(accountsPath, accountsPath+".moved"))
	archive.startNode(t)
	archive.waitForMetricsPage(t, "/readyz/archive", http.StatusServiceUnavailable, "lacks the account states at heights 1 to 1")
	archive.waitForMetricsPage(t, "/metrics", http.StatusOK, "bulrush_archive_missing_states 1\n")
	testutil.CheckErrorContains(t, archive.proveActivationState(t), "not supported")
	testutil.RequireNoError(t, os.Rename(accountsPath+".moved", accountsPath))
	archive.requireRebuiltStates(t)
}
