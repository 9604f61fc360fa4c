package payments

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/replica/executor"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	testTimeout    = 30 * time.Second
	testAccounts   = 3000
	indexDirectory = "/index"
)

// testNode is a Service over a real ledger and block store. The test plays the replica.
type testNode struct {
	*Service
	tb         testing.TB
	network    *chain.Network
	fileSystem *memfs.FS
	// blockFS and indexFS, unless nil, are the views of fileSystem that the block store and the service use.
	blockFS, indexFS storage.FS
	isArchive        bool
}

func newTestNode(tb testing.TB, isArchive bool) *testNode {
	node := &testNode{tb: tb, network: pooltest.NewNetwork(tb, 4), fileSystem: memfs.New(1), isArchive: isArchive}
	node.openNode()
	tb.Cleanup(func() { node.closeNode() })
	return node
}

// newStartedNode returns a node with one empty block, whose time lets it take transfers.
func newStartedNode(tb testing.TB) *testNode {
	node := newTestNode(tb, false)
	node.appendTransfers()
	return node
}

// openNode starts from a genesis ledger, so the store replays every block.
func (n *testNode) openNode() {
	verifier := new(pooltest.Verifier)
	n.Service = New(Config{
		Network: n.network, Ledger: pooltest.OpenLedger(n.tb, n.network, verifier, testAccounts), Verifier: verifier,
		FS: cmp.Or[storage.FS](n.indexFS, n.fileSystem), Directory: indexDirectory, DiskCap: 1 << 20, Archive: n.isArchive,
	})
	store, err := executor.OpenStore(n.GetApplication(), blockstore.Config{
		FS: cmp.Or[storage.FS](n.blockFS, n.fileSystem), Directory: "/blocks", Network: n.network,
		DiskCap: 1 << 30, Archive: n.isArchive, ReservedBytes: n.GetDiskUsage, Observer: n.Service,
	})
	n.checkError(err)
	n.checkError(n.Start(store))
	if certificate := store.GetLatestCertificate(); certificate != nil {
		var heights chain.FinalHeights
		heights.RaiseHeight(certificate.Commit.Height, certificate.GetThreshold(n.network.Validators))
		n.OnCertificate(certificate)
		n.OnFinality(&heights)
	}
	n.OnContinuity(replica.ContinuityVerified)
	n.OnState(replica.StateVoting)
}

func (n *testNode) closeNode() {
	n.checkError(errors.Join(n.Close(), n.store.Sync(), n.store.Close()))
}

func (n *testNode) restartNode() {
	n.closeNode()
	n.openNode()
}

func (n *testNode) checkError(err error) {
	n.tb.Helper()
	if err != nil {
		n.tb.Fatal(err)
	}
}

func (n *testNode) appendPayload(payload application.Payload) chain.Commit {
	n.tb.Helper()
	block := pooltest.NewBlock(n.store.GetLastCommit(), payload.GetBytes())
	commit, err := executor.New(n.GetApplication(), n.store).ExecuteBlock(block, payload, nil)
	n.checkError(err)
	return commit
}

// appendTransfers executes the block of another leader.
func (n *testNode) appendTransfers(transfers ...transfer.Transfer) chain.Commit {
	return n.appendPayload(pooltest.BuildPayload(n.tb, n.config.Ledger, transfers...))
}

// appendBlockAt executes an empty block whose time is the start of second.
func (n *testNode) appendBlockAt(second uint64) {
	block := pooltest.NewBlockAt(n.store.GetLastCommit(), nil, chain.Timestamp(1000*second))
	_, err := executor.New(n.GetApplication(), n.store).ExecuteBlock(block, new(ledger.Payload), nil)
	n.checkError(err)
}

// appendOwnBlock executes a block with the pool's transfers.
func (n *testNode) appendOwnBlock() *ledger.Payload {
	payload, _ := n.GetApplication().BuildPayload(nil, chain.MaxPayloadLimit)
	n.appendPayload(payload)
	return payload.(*ledger.Payload)
}

// reportFinal reports every executed block as final at threshold.
func (n *testNode) reportFinal(threshold chain.Percent) {
	var heights chain.FinalHeights
	heights.RaiseHeight(n.store.GetLastCommit().Height, threshold)
	n.OnFinality(&heights)
}

func (n *testNode) finalizeEmptyBlocks(blockCount int) {
	for range blockCount {
		n.appendTransfers()
		n.reportFinal(33)
	}
}

// pendingResults collects the results of one submission.
type pendingResults struct {
	tb      testing.TB
	results chan api.Result
}

func (n *testNode) submitRequest(ctx context.Context, request api.SubmitRequest) *pendingResults {
	pending := &pendingResults{n.tb, make(chan api.Result, 2*len(request.Transfers))}
	n.Submit(ctx, &request, func(results []api.Result) {
		for _, result := range results {
			pending.results <- result
		}
	})
	return pending
}

func (n *testNode) submitTransfers(threshold chain.Percent, transfers ...transfer.Transfer) *pendingResults {
	return n.submitRequest(context.Background(), api.SubmitRequest{
		Transfers: transfers, Threshold: threshold, Timeout: 2 * testTimeout, WithInclusion: true, ConnectionID: 1,
	})
}

func (p *pendingResults) receiveResult() api.Result {
	p.tb.Helper()
	select {
	case result := <-p.results:
		return result
	case <-time.After(testTimeout):
		p.tb.Fatal("no result was delivered")
		return api.Result{}
	}
}

func (p *pendingResults) expectResult(status api.Status, reason api.Reason) api.Result {
	p.tb.Helper()
	result := p.receiveResult()
	if result.Status != status || result.Reason != reason {
		p.tb.Fatalf("the result is %+v, expected status %q and reason %q", result, status, reason)
	}
	return result
}

// expectWithheld waits until the dispatcher holds a pending result, and fails if it delivered a result.
func (n *testNode) expectWithheld(pending *pendingResults) {
	n.tb.Helper()
	testutil.WaitUntil(n.tb, testTimeout, "a pending result is queued", n.waiters.hasPendingResults.Load)
	select {
	case result := <-pending.results:
		n.tb.Fatalf("the result %+v was delivered before its threshold", result)
	case <-time.After(20 * time.Millisecond):
	}
}

func checkUnavailable(tb testing.TB, err error, expected api.Reason) {
	tb.Helper()
	if unavailable, found := errors.AsType[*api.UnavailableError](err); !found || unavailable.Reason != expected {
		tb.Errorf("the error is %v, expected unavailable with reason %q", err, expected)
	}
}
