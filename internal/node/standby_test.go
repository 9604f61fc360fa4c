package node

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// createSecondHome returns a new home with the node's key, which no peer dials.
func (n *testNode) createSecondHome(t *testing.T) *testNode {
	port, err := devnet.FindFreePorts(3)
	testutil.RequireNoError(t, err)
	second := &testNode{directory: t.TempDir(), key: n.key, settings: n.settings, network: n.network}
	settings := &second.settings
	for offset, address := range []*string{&settings.Peers.ListenAddress, &settings.API.ListenAddress, &settings.Metrics.ListenAddress} {
		*address = fmt.Sprint("127.0.0.1:", port+offset)
	}
	_, err = home.Create(second.directory, home.CreateOptions{GenesisPath: filepath.Join(n.directory, genesis.FileName), Key: n.key})
	testutil.RequireNoError(t, err)
	return second
}

func (n *testNode) waitForRole(t *testing.T, role string, duplicateFlag int) {
	t.Helper()
	n.waitForMetricsPage(t, "/metrics", http.StatusOK, fmt.Sprintf("bulrush_signing_role{role=%q} 1\n", role))
	n.waitForMetricsPage(t, "/metrics", http.StatusOK, fmt.Sprintf("bulrush_p2p_duplicate_key %d\n", duplicateFlag))
}

func TestBothProcessesOfAKeyReportTheirRoleAndEachOther(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 4)
	holder, standby := nodes[0], nodes[0].createSecondHome(t)
	stopHolder := holder.startNode(t)
	for _, started := range nodes[1:] {
		started.startNode(t)
	}
	for _, started := range nodes {
		started.waitForRole(t, "holder", 0)
	}
	standby.startNode(t)
	standby.waitForRole(t, "standby", 1)
	holder.waitForRole(t, "holder", 1)
	standby.waitForMetricsPage(t, "/readyz", http.StatusOK, "observing")
	standby.waitForMetricsPage(t, "/readyz/voting", http.StatusServiceUnavailable, "a second process runs with this validator's key")
	for role, process := range map[string]*testNode{"holder": holder, "standby": standby} {
		status, err := process.newClient(t, "http", nil).GetStatus(t.Context())
		if err != nil || status.SigningRole != role || !status.HasSecondProcess || status.FinalizedTime.IsZero() {
			t.Errorf("the %s has status %+v and error %v", role, status, err)
		}
		waitForResponse(t, http.DefaultClient, "http://"+process.settings.API.ListenAddress, http.StatusOK, `"signing-role">`+role)
	}
	requireFinalTransfer(t, standby.newClient(t, "http", nil), standby.key)
	nodes[1].waitForRole(t, "holder", 0)

	stopHolder()
	standby.waitForRole(t, "holder", 0)
	standby.waitForMetricsPage(t, "/readyz/voting", http.StatusOK, "voting")
	holder.startNode(t)
	holder.waitForRole(t, "standby", 1)
	standby.waitForRole(t, "holder", 1)
}

// serveEarlierRelease refuses each dial of address as a node does that speaks versions 4 to 7 of the peer protocol.
func serveEarlierRelease(t *testing.T, address string) {
	listener, err := net.Listen("tcp", address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write([]byte{0x81, 4, 7})
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}()
}

func TestStatusNamesTheWeightThatMustUpgrade(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 4)
	opened, err := home.Open(nodes[3].directory)
	testutil.RequireNoError(t, err)
	defer opened.Close()
	for index, started := range nodes[:2] {
		serveEarlierRelease(t, opened.Genesis.Validators[2+index].Address)
		started.startNode(t)
	}
	nodes[0].waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable,
		"validators with weight 2 of 4 run an earlier release, and a quorum needs weight 1 more on this one")
}

func TestOnlyACompleteArchiveIsReadyAsOne(t *testing.T) {
	t.Parallel()
	nodes := createNodes(t, 2)
	nodes[0].settings.Storage.Archive = true
	for _, started := range nodes {
		started.startNode(t)
	}
	nodes[0].waitForMetricsPage(t, "/readyz/archive", http.StatusOK, "voting")
	nodes[1].waitForMetricsPage(t, "/readyz/archive", http.StatusServiceUnavailable, "no archive")

	for heights, expected := range map[chain.HeightRange]string{{}: "lacks 5 blocks, at heights 1 to 5", {First: 2, Last: 3}: "lacks 2 blocks, at heights 2 to 3"} {
		archive := blockstoretest.Node{Chain: blockstoretest.NewChain(t, 1, 5, 1), FS: memfs.New(1), Archive: true, ArchiveHeights: heights}
		testutil.RequireNoError(t, archive.Open())
		testutil.RequireNoError(t, archive.Store.ContinueFrom(archive.Chain.Records[5].Commit))
		if isReady, text := (&node{store: archive.Store}).checkArchive(t.Context()); isReady || !strings.Contains(text, expected) {
			t.Errorf("isReady is %t with %q, expected %q", isReady, text, expected)
		}
	}
}
