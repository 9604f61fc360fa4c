package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func signTransfers(ledger *rpctest.Chain, senderIndex, count int) (transfers []Transfer) {
	for nonce := range uint64(count) {
		transfers = append(transfers, signTransfer(ledger, senderIndex, nonce, 1))
	}
	return transfers
}

func TestOneSenderUsesOneNodeAndSharesCertificates(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	client, servers := startClient(t, ledger, Config{}, nil, nil, nil)
	postponeHedges(client)
	transfers := signTransfers(ledger, 0, 1500)
	results := client.SubmitMany(t.Context(), transfers, SubmitOptions{Timeout: 5 * time.Minute})
	for index, result := range results {
		expectResult(t, result, StatusFinal, "")
		if result.ID != transfers[index].ComputeID(ledger.Network.ChainID) || result.Outcome != Applied || result.Threshold != rpctest.Threshold ||
			result.SendCount != 1 || result.Node != servers[results[0].NodeIndex].URL {
			t.Fatalf("result %d is %+v, and the first is %+v", index, result, results[0])
		}
	}
	if count, height := client.GetStats().CertificateCount, ledger.GetFinalHeight(1); count == 0 || count > uint64(height) || height > 750 {
		t.Fatalf("verified %d certificates for %d blocks, expected batches and at most one certificate per block", count, height)
	}
	expectReleased(t, client)
}

func TestFailoverFromFaultyEntryNode(t *testing.T) {
	t.Parallel()
	falseClaim := api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 1, Threshold: MaxThreshold}
	futureClaim := falseClaim
	futureClaim.Height = 1 << 40
	for name, test := range map[string]struct {
		buildSubmit func(*rpctest.Chain) submitFunction
		isAvoided   bool
	}{
		"drops transfers": {func(ledger *rpctest.Chain) submitFunction { return ledger.WatchTransfers }, true},
		"never responds": {func(*rpctest.Chain) submitFunction {
			return func(context.Context, *api.SubmitRequest, func([]api.Result)) {}
		}, true},
		"false final":             {func(*rpctest.Chain) submitFunction { return respondToAll(falseClaim) }, true},
		"final at future height":  {func(*rpctest.Chain) submitFunction { return respondToAll(futureClaim) }, true},
		"malformed response":      {func(*rpctest.Chain) submitFunction { return respondToAll(api.Result{Status: "done"}) }, true},
		"false invalid_signature": {func(*rpctest.Chain) submitFunction { return refuseAll(ReasonInvalidSignature) }, true},
		"false stale_nonce":       {func(*rpctest.Chain) submitFunction { return refuseAll(ReasonStaleNonce) }, true},
		"overloaded":              {func(*rpctest.Chain) submitFunction { return refuseAll(ReasonOverloaded) }, false},
		"no quorum":               {func(*rpctest.Chain) submitFunction { return refuseAll(ReasonNoQuorum) }, false},
		"unknown at once": {func(*rpctest.Chain) submitFunction {
			return respondToAll(api.Result{Status: api.StatusUnknown, Reason: api.ReasonTimeout})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := rpctest.NewChain(t, "test")
			ledger.Order(ledger.SignTransfer(9, 0, 1))
			faulty := &faultyBackend{Chain: ledger, submit: test.buildSubmit(ledger)}
			client, _ := startClient(t, ledger, Config{}, faulty, newFallbackBackend(faulty), newFallbackBackend(faulty))
			preferFirstNode(client)
			for _, result := range client.SubmitMany(t.Context(), signTransfers(ledger, 0, 20), SubmitOptions{}) {
				expectResult(t, result, StatusFinal, "")
				if stored, err := ledger.LookupTransfer(t.Context(), result.ID, 1, false); err != nil || stored.Height != result.Height || stored.Index != result.Index {
					t.Fatalf("result is %+v, but the chain has %+v, %v", result, stored, err)
				}
			}
			if faulty.receivedCount.Load() == 0 {
				t.Fatal("the faulty node received no transfer")
			}
			if test.isAvoided && findNode(client, 0).getAvoidedUntil().IsZero() {
				t.Fatal("the faulty node is not avoided")
			}
			expectReleased(t, client)
		})
	}
}

func TestFalseFinalIsNeverBelieved(t *testing.T) {
	t.Parallel()
	for name, buildBackend := range map[string]func(*rpctest.Chain) api.Backend{
		"wrong outcome": func(ledger *rpctest.Chain) api.Backend {
			return &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
				ledger.Submit(ctx, request, func(results []api.Result) {
					results[0].Outcome = transfer.InsufficientFunds
					deliver(results)
				})
			}}
		},
		"certificate of other validators": func(ledger *rpctest.Chain) api.Backend {
			private := rpctest.NewChain(t, "private")
			private.Network.ChainID = ledger.Network.ChainID
			return private
		},
	} {
		t.Run(name, func(t *testing.T) {
			ledger := rpctest.NewChain(t, "test")
			client, _ := startClient(t, ledger, Config{}, buildBackend(ledger))
			result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 1})
			expectResult(t, result, StatusUnknown, ReasonInvalidProof)
			if !errors.Is(result.Err, ErrInvalid) || client.GetStats().InvalidAnswerCount == 0 {
				t.Fatalf("error is %v and stats are %+v, expected an invalid response", result.Err, client.GetStats())
			}
			trusting, _ := startClient(t, ledger, Config{SkipProofs: true}, buildBackend(ledger))
			expectResult(t, trusting.Submit(t.Context(), signTransfer(ledger, 1, 0, 1), SubmitOptions{}), StatusFinal, "")
		})
	}
}

func TestFailoverFromStoppedNode(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	holding := &faultyBackend{Chain: ledger, submit: ledger.WatchTransfers}
	client, servers := startClient(t, ledger, Config{}, holding, nil)
	postponeHedges(client)
	preferFirstNode(client)
	results := make(chan Result, 1)
	client.SubmitAsync(signTransfer(ledger, 0, 0, 1), SubmitOptions{}, func(result Result) { results <- result })
	testutil.WaitUntil(t, time.Minute, "the first node has the transfer", func() bool { return holding.receivedCount.Load() == 1 })
	servers[0].StopAndReservePort(t)
	expectResult(t, <-results, StatusFinal, "")
	if stats := client.GetStats(); stats.ResentCount == 0 || stats.HedgedCount != 0 {
		t.Fatalf("stats are %+v, expected a resend and no hedge", stats)
	}
	servers[1].StopAndReservePort(t)
	testutil.WaitUntil(t, time.Minute, "the client has no stream", func() bool {
		client.submitter.mutex.Lock()
		defer client.submitter.mutex.Unlock()
		return len(client.submitter.streams) == 0
	})
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 1, 1), SubmitOptions{MaxRefusals: 2}),
		StatusRefused, ReasonUnreachable)
}

func TestRefusalsAndUnknownResults(t *testing.T) {
	t.Parallel()
	loadProbe := testutil.StartLoadProbe(t)
	ledger := rpctest.NewChain(t, "test")
	client, _ := startClient(t, ledger, Config{}, nil, nil, nil, nil)
	first := client.Submit(t.Context(), signTransfer(ledger, 0, 0, rpctest.InitialBalance+1), SubmitOptions{})
	replayed := client.Submit(t.Context(), signTransfer(ledger, 0, 0, rpctest.InitialBalance+1), SubmitOptions{})
	if first.Outcome != InsufficientFunds || replayed.Outcome != first.Outcome || replayed.Height != first.Height {
		t.Fatalf("first result is %+v and the replay's is %+v", first, replayed)
	}
	stale := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 2), SubmitOptions{})
	if expectResult(t, stale, StatusRefused, ReasonStaleNonce); stale.ConflictID != first.ID {
		t.Fatalf("the conflicting transfer is %s, expected %s", stale.ConflictID, first.ID)
	}
	forged := signTransfer(ledger, 0, 1, 1)
	forged.Amount++
	expectResult(t, client.Submit(t.Context(), forged, SubmitOptions{}), StatusRefused, ReasonInvalidSignature)
	expectResult(t, client.Submit(t.Context(), Transfer{Amount: MaxAmount + 1}, SubmitOptions{}), StatusRefused, ReasonInvalidTransfer)
	expectResult(t, client.Submit(t.Context(), forged, SubmitOptions{Threshold: 67}), StatusRefused, ReasonInvalidTransfer)
	// A transfer that is not written within its timeout is refused.
	timeout := loadProbe.SelectTimeout(time.Second, 10*time.Second)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 5, 1), SubmitOptions{Timeout: timeout}),
		StatusUnknown, ReasonTimeout)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 1, 0, 1),
		SubmitOptions{Threshold: 50, Timeout: timeout}), StatusUnknown, ReasonTimeout)
	expectReleased(t, client)
}

func TestRetriesBackOffAndEndAtTheirLimit(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	overloaded := &faultyBackend{Chain: ledger, submit: refuseAll(ReasonOverloaded)}
	client, _ := startClient(t, ledger, Config{RetryDelay: 20 * time.Millisecond}, overloaded, overloaded)
	postponeHedges(client)
	start := time.Now()
	result := client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 6})
	expectResult(t, result, StatusRefused, ReasonOverloaded)
	if elapsed, minimum := time.Since(start), (20+40+80+160)*time.Millisecond; result.SendCount != 6 || elapsed < minimum {
		t.Fatalf("sent %d copies in %s, expected 6 in at least %s", result.SendCount, elapsed, minimum)
	}
}

func TestFanOutLimitCancellationAndClose(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	dropping := &faultyBackend{Chain: ledger, submit: ledger.WatchTransfers}
	client, _ := startClient(t, ledger, Config{FanOut: 2, MaxInFlight: 2}, dropping, dropping)
	results := make(chan Result, 2)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { results <- client.Submit(ctx, signTransfer(ledger, 0, 0, 1), SubmitOptions{}) }()
	client.SubmitAsync(signTransfer(ledger, 1, 0, 1), SubmitOptions{}, func(result Result) { results <- result })
	testutil.WaitUntil(t, time.Minute, "both nodes have both transfers", func() bool { return dropping.receivedCount.Load() == 4 })
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 2, 0, 1), SubmitOptions{}), StatusRefused,
		ReasonOverloaded)
	cancel()
	expectResult(t, <-results, StatusUnknown, ReasonCanceled)
	client.Close()
	expectResult(t, <-results, StatusUnknown, ReasonCanceled)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 2, 0, 1), SubmitOptions{}), StatusRefused,
		ReasonCanceled)
	expectReleased(t, client)
}

func TestEveryTransferBecomesFinalAmongRandomFaults(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	behaviors := []submitFunction{
		ledger.Submit, ledger.Submit, ledger.Submit, ledger.WatchTransfers, refuseAll(ReasonOverloaded), refuseAll(ReasonNonceTooHigh),
		respondToAll(api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 1}),
	}
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	erratic := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		mutex.Lock()
		behavior := behaviors[random.IntN(len(behaviors))]
		mutex.Unlock()
		behavior(ctx, request, deliver)
	}}
	ledger.Order(ledger.SignTransfer(99, 0, 1))
	client, servers := startClient(t, ledger, Config{RetryDelay: 10 * time.Millisecond}, nil, erratic, erratic, erratic, erratic, nil, nil)
	var senders sync.WaitGroup
	for senderIndex := range 40 {
		senders.Go(func() {
			for _, result := range client.SubmitMany(t.Context(), signTransfers(ledger, senderIndex, 10), SubmitOptions{Timeout: 2 * time.Minute}) {
				if stored, err := ledger.LookupTransfer(t.Context(), result.ID, 1, false); result.Status != StatusFinal || err != nil || stored.Height != result.Height {
					t.Errorf("result is %+v, but the chain has %+v, %v", result, stored, err)
				}
			}
		})
	}
	servers[0].StopAndReservePort(t)
	senders.Wait()
	if stats := client.GetStats(); stats.ResentCount == 0 || erratic.receivedCount.Load() == 0 {
		t.Fatalf("stats are %+v, expected faults to cause resends", stats)
	}
	expectReleased(t, client)
}

// uncertifiedBackend never returns a certificate.
type uncertifiedBackend struct{ *rpctest.Chain }

func (uncertifiedBackend) WaitForCommitChain(
	ctx context.Context, _ Height, _ Percent, _ bool,
) (*api.CommitChain, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// uncancelableService keeps a call of GetCommitChain open that a query cancels at its second hedge, after 0.9 s.
type uncancelableService struct {
	bulrushv1connect.BulrushServiceClient
}

func (s uncancelableService) GetCommitChain(
	ctx context.Context, request *connect.Request[bulrushv1.GetCommitChainRequest],
) (*connect.Response[bulrushv1.GetCommitChainResponse], error) {
	return s.BulrushServiceClient.GetCommitChain(context.WithoutCancel(ctx), request)
}

func TestCertificateIsRequestedFromTheHintedLeader(t *testing.T) {
	t.Parallel()
	loadProbe := testutil.StartLoadProbe(t)
	ledger, leaderIndex := rpctest.NewChain(t, "test"), new(ValidatorIndex(2))
	leader := ledger.StartServer(t, rpc.Config{ValidatorIndex: leaderIndex})
	config := Config{Nodes: []string{leader.URL}}
	for range 20 {
		config.Nodes = append(config.Nodes, ledger.StartServer(t, rpc.Config{Backend: uncertifiedBackend{ledger}, FindLeader: func() *ValidatorIndex { return leaderIndex }}).URL)
	}
	client, _ := startClient(t, ledger, config)
	postponeHedges(client)
	leaderService := uncancelableService{findNode(client, 0).getService()}
	findNode(client, 0).getService = func() bulrushv1connect.BulrushServiceClient { return leaderService }
	// The first transfer goes to every node, so the leader states its index, unless the result precedes the write of its copy.
	client.submitter.fanOut = len(config.Nodes)
	testutil.WaitUntil(t, time.Minute, "the client knows the leader's node", func() bool {
		client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{Timeout: 5 * time.Second})
		client.submitter.mutex.Lock()
		defer client.submitter.mutex.Unlock()
		return client.submitter.validatorNodes[*leaderIndex] == findNode(client, 0)
	})
	client.submitter.mutex.Lock()
	client.submitter.fanOut = 1
	client.submitter.mutex.Unlock()
	// Without the hint, a query reaches at most 8 of the 21 nodes within DefaultTimeout.
	for senderIndex := 1; senderIndex <= 15; senderIndex++ {
		options := SubmitOptions{Timeout: loadProbe.SelectTimeout(9*time.Second, DefaultTimeout)}
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, senderIndex, 0, 1), options), StatusFinal, "")
	}
}

func TestIrregularSubmissionsDoNotMoveTheSender(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	ledger.Order(ledger.SignTransfer(0, 0, 1))
	entry := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		for index, signed := range request.Transfers {
			if signed.Amount == 2 {
				deliver([]api.Result{{RequestIndex: index, Status: api.StatusRefused, Reason: api.ReasonNonceConflict}})
			}
		}
	}}
	client, _ := startClient(t, ledger, Config{}, entry, nil, nil, nil)
	postponeHedges(client)
	preferFirstNode(client)
	results := make(chan Result, 1)
	client.SubmitAsync(signTransfer(ledger, 0, 1, 1), SubmitOptions{}, func(result Result) { results <- result })
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 2), SubmitOptions{}), StatusRefused,
		ReasonStaleNonce)
	client.Close()
	if result := <-results; result.SendCount != 1 || entry.receivedCount.Load() < 2 {
		t.Fatalf("result is %+v and the entry node received %d transfers, expected one copy of the valid transfer", result, entry.receivedCount.Load())
	}
	expectReleased(t, client)
}

func TestStaleNonceIsDecidedDespiteASilentNode(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	ledger.Order(ledger.SignTransfer(0, 0, 1))
	silent := &faultyBackend{Chain: ledger, submit: func(context.Context, *api.SubmitRequest, func([]api.Result)) {}}
	client, _ := startClient(t, ledger, Config{}, silent, newFallbackBackend(silent), newFallbackBackend(silent))
	preferFirstNode(client)
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 2), SubmitOptions{}), StatusRefused,
		ReasonStaleNonce)
	if silent.receivedCount.Load() == 0 {
		t.Fatal("the silent node got no request")
	}
}

func TestStalledRoutesShareOneTimer(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	silent := &faultyBackend{Chain: ledger, submit: func(context.Context, *api.SubmitRequest, func([]api.Result)) {}}
	client, _ := startClient(t, ledger, Config{}, silent, silent)
	s := client.submitter
	s.hedging.delay, s.hedgeBudget.tokens = time.Millisecond, -1e9
	const routeCount = 200
	for index := range routeCount {
		client.SubmitAsync(Transfer{Sender: Address{byte(index)}}, SubmitOptions{Timeout: time.Hour}, func(Result) {})
	}
	testutil.WaitUntil(t, time.Minute, "every route is late and has no timer of its own", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.lateRoutes) == routeCount && !slices.ContainsFunc(s.lateRoutes, func(late *route) bool { return !late.timerAt.IsZero() })
	})
	s.mutex.Lock()
	s.hedgeBudget = newCopyBudget()
	s.mutex.Unlock()
	testutil.WaitUntil(t, time.Minute, "every route is hedged", func() bool { return silent.receivedCount.Load() == 2*routeCount })
}
