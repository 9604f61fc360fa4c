package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// highThreshold needs all of four validators.
const highThreshold = 60

func (g *governedNetwork) getFinalHeight(index int, threshold chain.Percent) chain.Height {
	return g.running[index].Load().payments.GetFinalHeight(threshold)
}

func (g *governedNetwork) waitForHeight(index int, threshold chain.Percent, height chain.Height) {
	g.Helper()
	testutil.WaitUntil(g, testTimeout, fmt.Sprintf("node %d has height %d at %d%%", index, height, threshold), func() bool {
		return g.running[index].Load() != nil && g.getFinalHeight(index, threshold) >= height
	})
}

func (g *governedNetwork) waitForSecondEra(index int) {
	g.Helper()
	testutil.WaitUntil(g, testTimeout, "the first era of the epoch has ended", func() bool {
		opened := g.running[index].Load()
		return opened.store.GetLatestCertificate().Headers[0].Body.Era > opened.home.Network.GetLatest().FirstEra
	})
}

// reopenNode starts a stopped node and waits for state.
func (g *governedNetwork) reopenNode(index int, state string) (stopNode func()) {
	g.Helper()
	g.running[index].Store(nil)
	stopNode = g.nodes[index].startNode(g.T)
	g.waitForRole(index, g.nodes[index].key, state)
	return stopNode
}

var shortEraAction = membership.Action{Kind: membership.SetParameter, Name: "era_rounds", Value: 64}

func TestTransitionLimitsTheThresholdsThatANodeReports(t *testing.T) {
	t.Parallel()
	g := createGovernedNetwork(t)
	var stopFunctions []func()
	for _, created := range g.nodes[:4] {
		stopFunctions = append(stopFunctions, created.startNode(t))
	}
	g.waitForHeight(0, highThreshold, 1)
	stopFunctions[3]()
	// The certificates that the stopped validator has signed are complete by then.
	g.waitForHeight(0, chain.NetworkThreshold, g.getFinalHeight(0, chain.NetworkThreshold)+8)
	subject := g.nodes[0]
	var err error
	subject.network, err = client.LoadGenesis(filepath.Join(subject.directory, genesis.FileName))
	testutil.RequireNoError(t, err)
	payment := requireFinalTransfer(t, subject.newClient(t, "http", nil), subject.key)
	certifiedHeight := g.getFinalHeight(0, highThreshold)
	g.applyChange(&membership.Change{Actions: []membership.Action{{Kind: membership.RemoveValidator, Name: "v3"}, shortEraAction}}, g.governanceKey)
	g.waitForSecondEra(0)
	epoch := g.running[0].Load().home.Network.GetLatest()

	// A client that verifies from a later anchor does not depend on the node's.
	anchor := client.Anchor{Epoch: epoch.Epoch, Hash: epoch.EpochHash, ConfirmedAt: time.Now()}
	subject.network.Anchor = anchor
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	newBlock := client.BlockRange{From: epoch.FirstHeight, To: epoch.FirstHeight, Threshold: highThreshold}
	for _, err := range subject.newClient(t, "http", nil).StreamBlocks(ctx, newBlock) {
		testutil.RequireNoError(t, err)
	}

	checkLimits := func() {
		t.Helper()
		var response struct {
			Result struct {
				ThresholdPercent int `json:"threshold_percent"`
			}
			Code string
		}
		if subject.callMethod(t, "LookupTransfer", fmt.Sprintf(`{"id": "%s"}`, payment.ID), &response); response.Result.ThresholdPercent != 41 {
			t.Errorf("the transfer before the change has %+v, expected 41%%", response)
		}
		if height := g.getFinalHeight(0, highThreshold); height != certifiedHeight {
			t.Fatalf("the height at %d%% is %d, expected %d as before the change", highThreshold, height, certifiedHeight)
		}
		testutil.WaitUntil(t, testTimeout, "a look-up above the limit fails", func() bool {
			subject.callMethod(t, "LookupTransfer", fmt.Sprintf(`{"id": "%s", "threshold_percent": %d}`, payment.ID, highThreshold), &response)
			return response.Code == "failed_precondition"
		})
	}
	checkLimits()
	trusting, err := client.New(client.Config{Nodes: []string{"http://" + subject.settings.API.ListenAddress}, Network: subject.network, SkipProofs: true})
	testutil.RequireNoError(t, err)
	defer trusting.Close()
	for _, err := range trusting.StreamBlocks(ctx, newBlock) {
		if !errors.Is(err, client.ErrThresholdUnreachable) {
			t.Errorf("a stream without proofs gives %v, expected ErrThresholdUnreachable", err)
		}
	}

	stopFunctions[0]()
	subject.settings.Consensus.ThresholdPercent = highThreshold
	stopNode := g.reopenNode(0, "voting")
	checkLimits()
	if status := g.running[0].Load().GetStatus(); status.FinalizedHeight != certifiedHeight || !strings.Contains(status.Reason, "consensus.anchor") {
		t.Errorf("the status has height %d and the reason %q, expected %d and the limit", status.FinalizedHeight, status.Reason, certifiedHeight)
	}
	subject.waitForMetricsPage(t, "/metrics", http.StatusOK, fmt.Sprintf("finalized_height %d\n", certifiedHeight))

	stopNode()
	subject.settings.Consensus.Anchor = anchor.String()
	g.reopenNode(0, "voting")
	g.waitForHeight(0, highThreshold, epoch.FirstHeight)
}

// switchedTransport drops all that a node sends while isDropping is set.
type switchedTransport struct {
	transport.Transport
	isDropping *atomic.Bool
}

func (s switchedTransport) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	if !s.isDropping.Load() {
		s.Transport.Send(peer, lane, message)
	}
}

func TestNodeThatMissedTheFirstEraFetchesTheHeavierTransition(t *testing.T) {
	t.Parallel()
	const lateIndex, observerIndex = 3, 4
	g, isDropping := createGovernedNetwork(t), new(atomic.Bool)
	g.nodes[lateIndex].hooks.WrapTransport = func(inner transport.Transport) transport.Transport { return switchedTransport{inner, isDropping} }
	for _, created := range g.nodes[:observerIndex] {
		created.startNode(t)
	}
	stopObserver := g.reopenNode(observerIndex, "observing")
	g.waitForHeight(0, highThreshold, 1)
	getThreshold := func(index int) chain.Percent {
		entry, err := g.running[index].Load().home.Epochs.GetHistory().GetEntry(1)
		if err != nil {
			return 0
		}
		return entry.Threshold
	}
	isDropping.Store(true)
	g.applyChange(&membership.Change{Actions: []membership.Action{{Kind: membership.SetParameter, Name: "transfer_fee", Value: 2}}}, g.governanceKey)
	testutil.WaitUntil(t, testTimeout, "the observer has the light transition", func() bool { return getThreshold(observerIndex) == 41 })
	stopObserver()
	isDropping.Store(false)
	testutil.WaitUntil(t, testTimeout, "the validators have raised the transition", func() bool { return getThreshold(0) == chain.MaxThreshold })
	// The second change ends that era, and later certificates replace those of it.
	g.applyChange(&membership.Change{Actions: []membership.Action{shortEraAction}}, g.governanceKey)
	g.waitForSecondEra(0)

	g.reopenNode(observerIndex, "observing")
	testutil.WaitUntil(t, testTimeout, "the observer has the heavier transition", func() bool { return getThreshold(observerIndex) == chain.MaxThreshold })
	g.waitForHeight(observerIndex, highThreshold, g.getFinalHeight(0, chain.NetworkThreshold))
}
