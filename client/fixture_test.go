package client

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

type submitFunction func(context.Context, *api.SubmitRequest, func([]api.Result))

// faultyBackend is an honest node unless submit is set.
type faultyBackend struct {
	*rpctest.Chain
	submit submitFunction
	// receivedCount counts the submitted transfers.
	receivedCount atomic.Int64
}

func (b *faultyBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.receivedCount.Add(int64(len(request.Transfers)))
	if b.submit == nil {
		b.Chain.Submit(ctx, request, deliver)
	} else {
		b.submit(ctx, request, deliver)
	}
}

// respondToAll returns a submit function that gives response for every transfer and orders none.
func respondToAll(response api.Result) submitFunction {
	return func(_ context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		for index := range request.Transfers {
			result := response
			result.RequestIndex = index
			deliver([]api.Result{result})
		}
	}
}

func refuseAll(reason Reason) submitFunction {
	return respondToAll(api.Result{Status: api.StatusRefused, Reason: reason})
}

func ignoreAll(context.Context, *api.SubmitRequest, func([]api.Result)) {}

// startClient serves each backend, of which nil ones are honest, and returns a client of those servers and of config.Nodes.
func startClient(t testing.TB, ledger *rpctest.Chain, config Config, backends ...api.Backend) (*Client, []*testServer) {
	t.Helper()
	var servers []*testServer
	for _, backend := range backends {
		servers = append(servers, startServer(t, ledger, rpc.Config{Backend: backend}))
		config.Nodes = append(config.Nodes, servers[len(servers)-1].URL)
	}
	config.Network = parseNetwork(t, ledger)
	client, err := New(config)
	expectNoError(t, err)
	client.transport.dial = dialTestServer
	t.Cleanup(client.Close)
	return client, servers
}

// runInVirtualTime runs test in a synctest bubble, in parallel with other tests.
func runInVirtualTime(t *testing.T, test func(t *testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(2 * api.MaxTimeout) }) // Every goroutine of the bubble must end.
		test(t)
	})
}

// buildChain returns a chain whose blocks each have two transfers, of senders 0 and 1.
func buildChain(t *testing.T, blockCount uint64) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	for paymentID := range blockCount {
		ledger.Order(ledger.SignTransfer(0, paymentID, 1), ledger.SignTransfer(1, paymentID, 1))
	}
	return ledger
}

func parseNetwork(t testing.TB, ledger *rpctest.Chain) *Network {
	network, err := ParseGenesis(ledger.Genesis)
	expectNoError(t, err)
	return network
}

func signTransfer(ledger *rpctest.Chain, senderIndex int, paymentID, amount uint64) Transfer {
	return Transfer(ledger.SignTransfer(senderIndex, paymentID, amount))
}

func signTransfers(ledger *rpctest.Chain, senderIndex, count int) (transfers []Transfer) {
	for paymentID := range uint64(count) {
		transfers = append(transfers, signTransfer(ledger, senderIndex, paymentID, 1))
	}
	return transfers
}

// preferFirstNode makes the next submission of every sender and the next read start at Config.Nodes[0].
// The other nodes are avoided for less time than a node that is then found faulty.
func preferFirstNode(client *Client) {
	for _, member := range client.nodes.nodes {
		if member.index == 0 {
			client.readNode.Store(member)
		} else {
			member.pauseRequests(lateAvoidance / 2)
		}
	}
}

func findNode(client *Client, index int) *node {
	for _, member := range client.nodes.nodes {
		if member.index == index {
			return member
		}
	}
	return nil
}

func expectResult(t *testing.T, result Result, status Status, reason Reason) {
	t.Helper()
	if result.Status != status || result.Reason != reason {
		t.Fatalf("result is %+v, expected status %q and reason %q", result, status, reason)
	}
}

func expectNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectInvalid(t *testing.T, description string, err error) {
	t.Helper()
	if !errors.Is(err, ErrInvalid) {
		t.Errorf("%s: the error is %v, expected ErrInvalid", description, err)
	}
}

// expectReleased checks that the submitter holds no state of finished submissions.
func expectReleased(t *testing.T, client *Client) {
	t.Helper()
	s := client.submitter
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attemptCount := 0
	for _, stream := range s.streams {
		attemptCount += stream.target.countAttempts() + len(stream.written)
	}
	if attemptCount != 0 || len(s.routes)+s.countBacklogItems() != 0 || len(s.claimGroups) != 0 || s.stats.InFlightCount != 0 {
		t.Fatalf("%d attempts, %d routes, %d claim groups and %d submissions remain", attemptCount, len(s.routes), len(s.claimGroups), s.stats.InFlightCount)
	}
}
