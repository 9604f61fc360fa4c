package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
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
	return respondToAll(api.Result{Status: api.StatusRefused, Reason: api.Reason(reason)})
}

// newFallbackBackend returns an honest node that holds each submission until faulty has received one.
// Otherwise a hedge could end the submission before its first copy arrives.
func newFallbackBackend(faulty *faultyBackend) *faultyBackend {
	return &faultyBackend{Chain: faulty.Chain, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		for faulty.receivedCount.Load() == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		faulty.Chain.Submit(ctx, request, deliver)
	}}
}

// startClient serves each backend, of which nil ones are honest, and returns a client of all.
func startClient(t testing.TB, ledger *rpctest.Chain, config Config, backends ...api.Backend) (*Client, []*rpctest.Server) {
	t.Helper()
	var servers []*rpctest.Server
	for _, backend := range backends {
		servers = append(servers, ledger.StartServer(t, rpc.Config{Backend: backend}))
		config.Nodes = append(config.Nodes, servers[len(servers)-1].URL)
	}
	config.Network = parseNetwork(t, ledger)
	client, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client, servers
}

// serveManyNodes returns a configuration with 300 URLs on two servers. 40 URLs use the backend hostile.
func serveManyNodes(t *testing.T, ledger *rpctest.Chain, honest, hostile api.Backend) Config {
	config := Config{Network: parseNetwork(t, ledger)}
	for urlCount, backend := range map[int]api.Backend{260: honest, 40: hostile} {
		handler, err := rpc.NewHandler(rpc.Config{Network: ledger.Network, Backend: backend,
			Limits: rpc.Limits{RequestsPerSecond: 1_000_000}})
		expectNoError(t, err)
		routes := http.NewServeMux()
		server := httptest.NewUnstartedServer(routes)
		server.Config = handler.NewServer(routes, nil)
		server.Start()
		t.Cleanup((&rpctest.Server{Server: server, Handler: handler}).Stop)
		for index := range urlCount {
			prefix := fmt.Sprint("/node", index)
			routes.Handle(prefix+"/", http.StripPrefix(prefix, handler))
			config.Nodes = append(config.Nodes, server.URL+prefix)
		}
	}
	return config
}

func parseNetwork(t testing.TB, ledger *rpctest.Chain) *Network {
	network, err := ParseGenesis(ledger.Genesis)
	expectNoError(t, err)
	return network
}

func signTransfer(ledger *rpctest.Chain, senderIndex int, nonce, amount uint64) Transfer {
	return Transfer(ledger.SignTransfer(senderIndex, nonce, amount))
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

// postponeHedges prevents every hedge, whatever the latencies are.
func postponeHedges(client *Client) {
	hedging := &client.submitter.hedging
	hedging.delay, hedging.minDelay, hedging.maxDelay = time.Hour, time.Hour, time.Hour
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

// expectReleased checks that the submitter holds no state of finished submissions.
func expectReleased(t *testing.T, client *Client) {
	t.Helper()
	s := client.submitter
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attemptCount := 0
	for _, stream := range s.streams {
		attemptCount += stream.queuedCount + len(stream.written)
	}
	if attemptCount != 0 || len(s.routes) != 0 || len(s.claimGroups) != 0 || s.stats.InFlightCount != 0 {
		t.Fatalf("%d attempts, %d routes, %d claim groups and %d submissions remain", attemptCount, len(s.routes), len(s.claimGroups), s.stats.InFlightCount)
	}
}
