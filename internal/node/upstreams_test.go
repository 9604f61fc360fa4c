package node

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// createObserver returns an observer of the network of n that serves other observers.
func (n *testNode) createObserver(t *testing.T, upstreams ...*testNode) *testNode {
	t.Helper()
	basePort, err := devnet.FindFreePorts(3)
	testutil.RequireNoError(t, err)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	created := &testNode{directory: t.TempDir(), key: keys.Generate(), settings: config.GetDefault(), network: n.network}
	settings := &created.settings
	settings.Peers.ServesObservers = true
	settings.Peers.ListenAddress, settings.API.ListenAddress, settings.Metrics.ListenAddress = formatAddress(0), formatAddress(1), formatAddress(2)
	for _, upstream := range upstreams {
		settings.Peers.Upstreams = append(settings.Peers.Upstreams, config.Upstream{Key: upstream.key.GetPublicKey(), HostPort: upstream.settings.Peers.ListenAddress})
	}
	_, err = home.Create(created.directory, home.CreateOptions{GenesisPath: filepath.Join(n.directory, genesis.FileName), Key: created.key})
	testutil.RequireNoError(t, err)
	return created
}

func TestObserversServeObservers(t *testing.T) {
	t.Parallel()
	validators := createNodes(t, 2)
	first, second := validators[0].createObserver(t), validators[0].createObserver(t)
	middle := validators[0].createObserver(t, first, second)
	last := validators[0].createObserver(t, middle)
	// Only reserved slots are left, so no validator can serve the other two.
	for _, validator := range validators {
		validator.settings.Peers.MaxObservers = 0
		validator.settings.Peers.ReservedObservers = []chain.PublicKey{first.key.GetPublicKey(), second.key.GetPublicKey()}
		validator.startNode(t)
	}
	last.startNode(t)
	last.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "no node of peers.upstreams is connected")
	stopFirst := first.startNode(t)
	middle.startNode(t)

	payer := validators[0].key
	service := bulrushv1connect.NewBulrushServiceClient(http.DefaultClient, "http://"+last.settings.API.ListenAddress)
	payAndRead := func(expectedBalance uint64) {
		t.Helper()
		last.waitForMetricsPage(t, "/readyz", http.StatusOK, "observing")
		requireFinalTransfer(t, last.newClient(t, "http", nil), payer)
		request := &bulrushv1.GetAccountRequest{Address: payer.GetPublicKey().String(), WaitForNewBlocks: true}
		testutil.WaitUntil(t, testTimeout, "the read index has confirmed a balance", func() bool {
			response, err := service.GetAccount(t.Context(), connect.NewRequest(request))
			if err == nil && response.Msg.GetBalance() != expectedBalance {
				t.Fatalf("the balance is %d, expected %d", response.Msg.GetBalance(), expectedBalance)
			}
			return err == nil
		})
	}
	payAndRead(1_000_000 - 5001)
	stopFirst()
	second.startNode(t)
	payAndRead(1_000_000 - 2*5001)
	if page := last.waitForMetricsPage(t, "/metrics/peers", http.StatusOK, `peer="upstream:0"`); strings.Contains(page, `peer="v0"`) {
		t.Errorf("the last observer lists a validator as its peer:\n%s", page)
	}
}
