package node

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// startMetricsServer serves listener at once, because a probe that restarts a node while its stores
// open would never let it start. Until the other services run, only /healthz succeeds.
func (n *node) startMetricsServer(listener net.Listener) {
	var isStarted atomic.Bool
	server := n.newMetricsServer(func(routes http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case isStarted.Load():
				routes.ServeHTTP(writer, request)
			case request.URL.Path == "/healthz":
				http.Error(writer, "ok", http.StatusOK)
			default:
				http.Error(writer, "catching_up: opening the ledger and the block store", http.StatusServiceUnavailable)
			}
		})
	})
	serverContext, cancel := context.WithCancel(context.Background())
	group, groupContext := errgroup.WithContext(serverContext)
	for _, runService := range n.buildHTTPServices("metrics", server, listener) {
		group.Go(func() error { return runService(groupContext) })
	}
	// The closer covers a failed start. Otherwise the service ends the server before the stores close.
	n.closers = append(n.closers, func() error { cancel(); _ = group.Wait(); return nil })
	n.services = append(n.services, func(ctx context.Context) error {
		isStarted.Store(true)
		context.AfterFunc(ctx, cancel)
		return group.Wait()
	})
}

// cancelAccountsWithContext ends accounts with the error of ctx once that has ended.
func cancelAccountsWithContext(ctx context.Context, accounts genesis.AccountSequence) genesis.AccountSequence {
	return func(yield func(genesis.Account, error) bool) {
		for account, err := range accounts {
			if err == nil {
				err = ctx.Err()
			}
			if !yield(account, err) || err != nil {
				return
			}
		}
	}
}

// cancelableReplay ends the replay of the stored blocks, between two blocks, once getError fails.
type cancelableReplay struct {
	application.Executor
	getError func() error
}

func (r cancelableReplay) DecodePayload(encoded []byte) (application.Payload, error) {
	if err := r.getError(); err != nil {
		return nil, err
	}
	return r.Executor.DecodePayload(encoded)
}
