package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var removalAction = membership.Action{Kind: membership.RemoveValidator, Name: "v3"}

// startNodes starts the first count nodes, and returns their stop functions.
func (g *governedNetwork) startNodes(count int) (stopFunctions []func()) {
	for index, created := range g.nodes[:count] {
		g.running[index].Store(nil)
		stopFunctions = append(stopFunctions, created.startNode(g.T))
	}
	return stopFunctions
}

func (g *governedNetwork) getEpochFilePath(index int, name string) string {
	return filepath.Join(g.nodes[index].directory, home.EpochsDirectory, name)
}

// getTransitionThreshold returns 0 unless the node has the transition to epoch 1.
func (g *governedNetwork) getTransitionThreshold(index int) chain.Percent {
	if opened := g.running[index].Load(); opened != nil {
		if entry, err := opened.home.Epochs.GetHistory().GetEntry(1); err == nil {
			return entry.Threshold
		}
	}
	return 0
}

// createLimitedNetwork removes a stopped validator after a payment of node 0 that has reached highThreshold.
// certifiedHeight is the last height at that threshold.
func createLimitedNetwork(t *testing.T) (g *governedNetwork, payment client.Result, certifiedHeight chain.Height, stopFirstNode func()) {
	g = createGovernedNetwork(t)
	stopFunctions, subject := g.startNodes(4), g.nodes[0]
	g.waitForHeight(0, highThreshold, 1)
	var err error
	subject.network, err = client.LoadGenesis(filepath.Join(subject.directory, genesis.FileName))
	testutil.RequireNoError(t, err)
	payment = requireFinalTransfer(t, subject.newClient(t, "http", nil), subject.key)
	g.waitForHeight(0, highThreshold, payment.Height)
	stopFunctions[3]()
	// The certificates that the stopped validator has signed are complete by then.
	g.waitForHeight(0, chain.NetworkThreshold, g.getFinalHeight(0, chain.NetworkThreshold)+8)
	certifiedHeight = g.getFinalHeight(0, highThreshold)
	g.applyChange(&membership.Change{Actions: []membership.Action{removalAction, shortEraAction}}, g.governanceKey)
	g.waitForSecondEra(0)
	testutil.WaitUntil(t, testTimeout, "the node has declared the limit", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		return errors.Is(g.running[0].Load().payments.WaitUntilFinal(ctx, certifiedHeight+1, highThreshold), membership.ErrThresholdUnreachable)
	})
	return g, payment, certifiedHeight, stopFunctions[0]
}

func TestBlocksBeforeALightTransitionKeepTheirProofsAndHeights(t *testing.T) {
	t.Parallel()
	g, _, certifiedHeight, stopNode := createLimitedNetwork(t)
	checkProof := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		commitChain, err := g.running[0].Load().payments.WaitForCommitChain(ctx, certifiedHeight, highThreshold, true)
		testutil.RequireNoError(t, err)
		if epoch := commitChain.GetSignedCommit().Epoch; epoch != 0 {
			t.Errorf("the proof of height %d is from epoch %d, expected 0", certifiedHeight, epoch)
		}
	}
	checkProof()

	// 0.5.0 writes no such file.
	stopNode()
	testutil.RequireNoError(t, os.Remove(g.getEpochFilePath(0, "0000000000.heights")))
	g.reopenNode(0, "voting")
	if height := g.getFinalHeight(0, highThreshold); height != certifiedHeight {
		t.Errorf("the height at %d%% is %d, expected %d as before the restart", highThreshold, height, certifiedHeight)
	}
	checkProof()
}

func TestSubmissionAboveALimitIsRefusedBeforeAdmission(t *testing.T) {
	t.Parallel()
	g, payment, _, _ := createLimitedNetwork(t)
	subject := g.nodes[0]
	checkResult := func(signed transfer.Transfer, threshold chain.Percent, status api.Status, reason api.Reason) {
		t.Helper()
		var result api.Result
		testutil.WaitUntil(t, testTimeout, "the node is in service", func() bool {
			results := make(chan api.Result, 1)
			request := &api.SubmitRequest{Transfers: []transfer.Transfer{signed}, Threshold: threshold, Timeout: testTimeout}
			g.running[0].Load().payments.Submit(t.Context(), request, func(delivered []api.Result) { results <- delivered[0] })
			result = <-results
			return result.Reason != api.ReasonNoQuorum && result.Reason != api.ReasonCatchingUp
		})
		if result.Status != status || result.Reason != reason || (reason != "" && reason.IsRetryable()) {
			t.Fatalf("the result at %d%% is %+v, expected %v and the permanent reason %q", threshold, result, status, reason)
		}
	}
	checkResult(transfer.Transfer(payment.Transfer), highThreshold, api.StatusFinal, "")

	later := transfer.Transfer(payment.Transfer)
	later.Recipient = keys.Generate().GetPublicKey()
	later.Sign(subject.network.ChainID, subject.key)
	checkResult(later, highThreshold, api.StatusRefused, api.ReasonThresholdUnreachable)
	checkResult(later, chain.NetworkThreshold, api.StatusFinal, "")
	checkResult(later, highThreshold, api.StatusUnknown, api.ReasonThresholdUnreachable)
}

// queryLateObserver runs node 4 until it knows the limit of createLimitedNetwork, and returns its error for height at highThreshold.
func (g *governedNetwork) queryLateObserver(height chain.Height) error {
	const observerIndex = 4
	g.running[observerIndex].Store(nil)
	defer g.nodes[observerIndex].startNode(g.T)()
	firstHeight := g.running[0].Load().home.Network.GetLatest().FirstHeight
	testutil.WaitUntil(g.T, testTimeout, "the observer knows the limit", func() bool {
		ctx, cancel := context.WithTimeout(g.Context(), 100*time.Millisecond)
		defer cancel()
		opened := g.running[observerIndex].Load()
		return opened != nil && errors.Is(opened.payments.WaitUntilFinal(ctx, firstHeight, highThreshold), membership.ErrThresholdUnreachable)
	})
	return g.running[observerIndex].Load().payments.WaitUntilFinal(g.Context(), height, highThreshold)
}

// The observer first starts after the change, when a later certificate at highThreshold has replaced those before it. It then restarts.
func TestLateNodeDoesNotDeclareAnEarlierPaymentUnreachable(t *testing.T) {
	t.Parallel()
	g, _, certifiedHeight, _ := createLimitedNetwork(t)
	for range 2 {
		if err := g.queryLateObserver(certifiedHeight); errors.Is(err, membership.ErrThresholdUnreachable) {
			t.Errorf("height %d gives %v, although node 0 serves it at %d%%", certifiedHeight, err, highThreshold)
		}
	}
}

func TestKnownIssueLateNodeLacksTheCertificatesBeforeALimitingChange(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	g, _, certifiedHeight, _ := createLimitedNetwork(t)
	testutil.ExpectFailure(t, "a node that starts after a limiting change has no proof of an earlier block", func() error { return g.queryLateObserver(certifiedHeight) })
}

func TestNodeWithAWrongAnchorDoesNotStart(t *testing.T) {
	t.Parallel()
	subject := createGovernedNetwork(t).nodes[0]
	subject.settings.Consensus.Anchor = fmt.Sprintf("0:%s:1", chain.Hash{1})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := subject.runNode(ctx, t.Output()); err == nil || !strings.Contains(err.Error(), "consensus.anchor") {
		t.Errorf("the start gives %v, expected an error about consensus.anchor", err)
	}
}

// createSilentValidator returns a network in which node 3 sends nothing while isDropping is set.
func createSilentValidator(t *testing.T) (g *governedNetwork, isDropping *atomic.Bool) {
	g, isDropping = createGovernedNetwork(t), new(atomic.Bool)
	g.nodes[3].hooks.WrapTransport = func(inner transport.Transport) transport.Transport { return switchedTransport{inner, isDropping} }
	return g, isDropping
}

func TestValidatorsFetchAHeavierTransitionFromAnObserver(t *testing.T) {
	t.Parallel()
	const observerIndex, recordName = 4, "0000000001.epoch"
	g, isDropping := createSilentValidator(t)
	stopFunctions := g.startNodes(observerIndex + 1)
	g.waitForHeight(0, highThreshold, 1)
	isDropping.Store(true)
	g.applyChange(&membership.Change{Actions: []membership.Action{{Kind: membership.SetParameter, Name: "transfer_fee", Value: 2}}}, g.governanceKey)
	lightRecord := g.running[0].Load().home.Epochs.GetRecord(1)
	if threshold := g.getTransitionThreshold(0); threshold != 41 {
		t.Fatalf("the transition has %d%%, expected 41%%", threshold)
	}
	isDropping.Store(false)
	testutil.WaitUntil(t, testTimeout, "the observer has the heavy transition", func() bool { return g.getTransitionThreshold(observerIndex) == chain.MaxThreshold })
	// Later certificates replace those of the first era, which would raise the transition after a restart.
	g.applyChange(&membership.Change{Actions: []membership.Action{shortEraAction}}, g.governanceKey)
	g.waitForSecondEra(0)
	for index := range observerIndex {
		g.waitForHeight(index, highThreshold, g.getFinalHeight(0, chain.NetworkThreshold))
	}
	for index, stopNode := range stopFunctions[:observerIndex] {
		stopNode()
		testutil.RequireNoError(t, os.WriteFile(g.getEpochFilePath(index, recordName), lightRecord, 0o600))
	}
	g.startNodes(observerIndex)
	testutil.WaitUntil(t, testTimeout, "a validator has the heavy transition", func() bool { return g.getTransitionThreshold(0) == chain.MaxThreshold })
}

// requestRecorder sets hasRequested if its node sends a request for heavier transitions while isInFirstEra holds.
type requestRecorder struct {
	transport.Transport
	isInFirstEra func() bool
	hasRequested *atomic.Bool
}

func (r requestRecorder) Send(peer transport.PeerID, lane transport.Lane, message []byte) {
	const kindTransitionRequest = transport.FirstOptionalKind + 26
	if message[0] == kindTransitionRequest && r.isInFirstEra() {
		r.hasRequested.Store(true)
	}
	r.Transport.Send(peer, lane, message)
}

func TestTransitionThatRetiresAKeyIsRequestedDuringItsFirstEra(t *testing.T) {
	t.Parallel()
	g, hasRequested := createGovernedNetwork(t), new(atomic.Bool)
	g.nodes[0].hooks.WrapTransport = func(inner transport.Transport) transport.Transport {
		return requestRecorder{inner, func() bool {
			opened := g.running[0].Load()
			network := opened.home.Network.GetLatest()
			// The first half of the era excludes the request that follows its end.
			return opened.home.Epochs.GetLimits().PendingEpoch == 1 && opened.store.GetLastCommit().Height < network.FirstHeight+chain.Height(network.Parameters.EraRounds/2)
		}, hasRequested}
	}
	g.startNodes(3)
	g.waitForHeight(0, chain.NetworkThreshold, 1)
	g.applyChange(&membership.Change{Actions: []membership.Action{removalAction}}, g.governanceKey)
	testutil.WaitUntil(t, testTimeout, "the node has sent a request in the first era, with the limit pending", hasRequested.Load)
}
