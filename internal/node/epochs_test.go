package node

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/cli/devnet"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// governedWindowSeconds keeps every transfer valid for the whole test.
const governedWindowSeconds = 3600

// governedNetwork has four validators and an observer, which run in this process.
type governedNetwork struct {
	*testing.T
	nodes []*testNode
	// running has the latest opening of each node.
	running                    []atomic.Pointer[node]
	addresses                  []string
	governanceKey, operatorKey *keys.PrivateKey
}

func createGovernedNetwork(t *testing.T) *governedNetwork {
	const nodeCount = 5
	basePort, err := devnet.FindFreePorts(3 * nodeCount)
	testutil.RequireNoError(t, err)
	g := &governedNetwork{T: t, running: make([]atomic.Pointer[node], nodeCount), governanceKey: keys.Generate(), operatorKey: keys.Generate()}
	parameters := chain.GetDefaultParameters()
	parameters.ChurnPercent, parameters.ChurnPeriodSeconds, parameters.ExpiryWindowSeconds = 100, 1, governedWindowSeconds
	document := genesis.New("test", parameters, nil, genesis.AccountsSummary{})
	document.Governance = membership.Governance{Threshold: 1, Keys: []chain.PublicKey{g.governanceKey.GetPublicKey()}}
	for index := range nodeCount {
		formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+3*index+offset) }
		created := &testNode{directory: t.TempDir(), key: keys.Generate(), settings: config.GetDefault()}
		created.settings.API.ListenAddress, created.settings.Metrics.ListenAddress = formatAddress(1), formatAddress(2)
		created.hooks.WrapBackend = func(inner api.Backend) api.Backend {
			g.running[index].Store(inner.(backend).NodeBackend.(*node))
			return inner
		}
		g.nodes, g.addresses = append(g.nodes, created), append(g.addresses, formatAddress(0))
		if index < nodeCount-1 {
			document.Validators = append(document.Validators,
				genesis.Validator{Name: fmt.Sprint("v", index), Key: created.key.GetPublicKey(), Weight: 1, Address: formatAddress(0)})
		}
	}
	document.Validators[1].OperatorKey = g.operatorKey.GetPublicKey()
	genesisPath := filepath.Join(t.TempDir(), genesis.FileName)
	_, err = genesis.BuildDocument(genesisPath, document, genesis.StreamAccounts([]genesis.Account{{Address: g.nodes[0].key.GetPublicKey(), Balance: 1 << 20}}))
	testutil.RequireNoError(t, err)
	for _, created := range g.nodes {
		_, err = home.Create(created.directory, home.CreateOptions{GenesisPath: genesisPath, Key: created.key})
		testutil.RequireNoError(t, err)
	}
	return g
}

// applyChange signs change with signers, and submits it through the first node until that is in the next epoch.
func (g *governedNetwork) applyChange(change *membership.Change, signers ...*keys.PrivateKey) {
	g.Helper()
	entry := g.running[0].Load()
	network := entry.home.Network.GetLatest()
	if change.ExpiresAt = math.MaxUint64; !change.IsOperatorChange() {
		change.Sequence = membership.GetState(network).NextSequence
	}
	for _, signer := range signers {
		change.Sign(network.ChainID, signer.GetPublicKey(), signer)
	}
	testutil.WaitUntil(g, testTimeout, "the change is accepted", func() bool {
		err := entry.SubmitChange(g.Context(), change)
		// A validator may not be active yet, and the churn limit refills within a second.
		if refusal, found := errors.AsType[*membership.Refusal](err); found && refusal.Cause != membership.CauseNoActiveQuorum && refusal.Cause != membership.CauseChurnLimit {
			g.Fatal(err)
		}
		return err == nil
	})
	testutil.WaitUntil(g, testTimeout, "the next epoch has begun", func() bool { return network.GetLatest() != network })
}

func (g *governedNetwork) waitForRole(index int, key *keys.PrivateKey, state string) {
	g.Helper()
	testutil.WaitUntil(g, testTimeout, fmt.Sprintf("node %d is %s", index, state), func() bool {
		opened := g.running[index].Load()
		return opened != nil && opened.home.Key.GetPublicKey() == key.GetPublicKey() && opened.GetStatus().State == state
	})
}

func TestNodesFollowAnAdditionARotationAndARemoval(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	var stopFunctions []func()
	for _, created := range g.nodes {
		stopFunctions = append(stopFunctions, created.startNode(t))
	}
	g.waitForRole(0, g.nodes[0].key, "voting")
	joiner := g.nodes[4]
	addition := membership.Action{Kind: membership.AddValidator, Name: "joiner", Key: joiner.key.GetPublicKey(), Weight: 1, Address: g.addresses[4]}
	g.applyChange(&membership.Change{Actions: []membership.Action{addition}}, g.governanceKey)
	g.waitForRole(4, joiner.key, "voting")

	// This node misses the next two changes.
	stopFunctions[3]()
	nextKey, nextKeyPath := keys.Generate(), filepath.Join(g.nodes[1].directory, home.NextKeyFile)
	g.applyChange(&membership.Change{Actions: []membership.Action{
		{Kind: membership.RemoveValidator, Name: "v3"}, {Kind: membership.SetParameter, Name: "transfer_fee", Value: 7},
	}}, g.governanceKey)
	testutil.RequireNoError(t, nextKey.Save(nextKeyPath))
	rotation := membership.Action{Kind: membership.RotateKey, Name: "v1", Key: nextKey.GetPublicKey()}
	g.applyChange(&membership.Change{ValidatorKey: g.nodes[1].key.GetPublicKey(), Actions: []membership.Action{rotation}}, g.operatorKey, nextKey)
	g.waitForRole(1, nextKey, "voting")
	if _, err := os.Stat(nextKeyPath); err == nil {
		t.Error("the next key has not replaced the retired one")
	}

	// The remaining quorum needs both new keys.
	stopFunctions[2]()
	height := g.running[0].Load().GetStatus().FinalizedHeight
	g.nodes[3].startNode(t)
	g.waitForRole(3, g.nodes[3].key, "observing")
	testutil.WaitUntil(t, testTimeout, "the removed validator follows new blocks", func() bool {
		return g.running[3].Load().GetStatus().FinalizedHeight > height+4
	})
	g.nodes[0].waitForMetricsPage(t, "/metrics/peers", http.StatusOK, `validator="joiner"`)
}

// forwardFilter drops the transfers that a node forwards.
type forwardFilter struct{ transport.Transport }

func (f forwardFilter) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	if message[0] != wire.KindForward {
		f.Transport.Send(peer, lane, message)
	}
}

func TestAcceptedTransferOutlivesAChangeOfTheRole(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	joiner, payer := g.nodes[4], g.nodes[0].key
	joiner.hooks.WrapTransport = func(inner transport.Transport) transport.Transport {
		if g.running[4].Load() == nil {
			return forwardFilter{inner}
		}
		return inner
	}
	for _, created := range g.nodes {
		created.startNode(t)
	}
	g.waitForRole(0, payer, "voting")
	g.waitForRole(4, joiner.key, "observing")
	observer := g.running[4].Load()
	payment := transfer.Transfer{Sender: payer.GetPublicKey(), Recipient: joiner.key.GetPublicKey(), Amount: 5000, MaxFee: 1, ExpiresAt: uint64(time.Now().Unix()) + governedWindowSeconds/2}
	payment.Sign(observer.home.Network.ChainID, payer)
	testutil.WaitUntil(t, testTimeout, "the observer accepts the transfer", func() bool { return len(observer.payments.ReadmitTransfers([]transfer.Transfer{payment})) == 0 })

	addition := membership.Action{Kind: membership.AddValidator, Name: "joiner", Key: joiner.key.GetPublicKey(), Weight: 1, Address: g.addresses[4]}
	g.applyChange(&membership.Change{Actions: []membership.Action{addition}}, g.governanceKey)
	g.waitForRole(4, joiner.key, "voting")
	if pending := observer.payments.ListPendingTransfers(); len(pending) != 1 {
		t.Fatalf("the observer ended with %d pending transfers, expected 1", len(pending))
	}
	testutil.WaitUntil(t, testTimeout, "the transfer is applied", func() bool {
		account, err := g.running[0].Load().ledger.GetAccount(payment.Recipient)
		return err == nil && account.Balance == payment.Amount
	})
}
