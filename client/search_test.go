package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestNodesThatPrunedAfterTheirStatusDoNotConfirmNotFound(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned, signed := prunedBackend{ledger}, signTransfer(ledger, 0, 0, 1)
	for _, isArchiveStopped := range []bool{false, true} {
		client, servers := startClient(t, ledger, Config{}, nil, pruned, pruned, pruned)
		client.stragglerTimeout = time.Hour
		for _, member := range client.nodes.nodes {
			member.retention.Store(&retentionRecord{holdsAllBlocks: true, receivedAt: time.Now().Add(time.Hour)})
		}
		findNode(client, 0).pauseRequests(time.Hour) // The archive is called last.
		if isArchiveStopped {
			servers[0].Stop()
		}
		result, err := client.LookupTransfer(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0)
		if errors.Is(err, ErrNotFound) || (result.Status == StatusFinal) == isArchiveStopped {
			t.Errorf("with isArchiveStopped %t the result is %+v with error %v", isArchiveStopped, result, err)
		}
	}
}

// pendingPrunedBackend reports every transfer as pending.
type pendingPrunedBackend struct{ prunedBackend }

func (pendingPrunedBackend) LookupTransfer(_ context.Context, id Hash, _ Percent, _ bool) (api.Result, error) {
	return api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}, nil
}

// notFoundBackend holds every block, and finds no transfer.
type notFoundBackend struct{ *rpctest.Chain }

func (notFoundBackend) LookupTransfer(context.Context, Hash, Percent, bool) (api.Result, error) {
	return api.Result{}, api.ErrNotFound
}

func TestThreeNegativeResponsesDoNotHideAFinalTransfer(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	signed := signTransfer(ledger, 0, 0, 1)
	for name, others := range map[string][]api.Backend{
		"lagging archives":        slices.Repeat([]api.Backend{notFoundBackend{ledger}}, 100),
		"pending at pruned nodes": slices.Repeat([]api.Backend{pendingPrunedBackend{prunedBackend{ledger}}}, 30),
	} {
		client, _ := startClient(t, ledger, Config{}, append([]api.Backend{nil}, others...)...)
		client.stragglerTimeout = time.Hour
		findNode(client, 0).pauseRequests(time.Hour) // The current archive is called last.
		if result, err := client.LookupTransfer(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0); result.Status != StatusFinal {
			t.Errorf("%s: the result is %+v with error %v, expected final", name, result, err)
		}
	}
}

// blockedLookupBackend never responds to LookupTransfer.
type blockedLookupBackend struct{ *rpctest.Chain }

func (blockedLookupBackend) LookupTransfer(ctx context.Context, _ Hash, _ Percent, _ bool) (api.Result, error) {
	<-ctx.Done()
	return api.Result{}, ctx.Err()
}

func TestUnresponsiveArchiveDoesNotBlockAPendingResult(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pending := pendingPrunedBackend{prunedBackend{ledger}}
	client, _ := startClient(t, ledger, Config{}, blockedLookupBackend{ledger}, pending, pending, pending)
	result, err := client.LookupTransfer(t.Context(), Hash{1}, 0)
	expectNoError(t, err)
	expectResult(t, result, StatusUnknown, ReasonPending)
}

// blockedStatusBackend responds to GetStatus only after a call of LookupTransfer.
type blockedStatusBackend struct {
	prunedBackend
	unblocked     <-chan struct{}
	unblockStatus func()
}

func (b blockedStatusBackend) GetStatus() api.NodeStatus {
	<-b.unblocked
	return b.prunedBackend.GetStatus()
}

func (b blockedStatusBackend) LookupTransfer(context.Context, Hash, Percent, bool) (api.Result, error) {
	b.unblockStatus()
	return api.Result{}, api.ErrNotFound
}

func TestSearchOfOtherNodesDoesNotWaitForTheirRetention(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	statusContext, unblockStatus := context.WithCancel(t.Context())
	defer unblockStatus()
	client, _ := startClient(t, ledger, Config{}, blockedStatusBackend{prunedBackend{ledger}, statusContext.Done(), unblockStatus}, nil, nil, nil)
	client.stragglerTimeout = time.Hour
	findNode(client, 0).pauseRequests(time.Hour) // That node is called last.
	if _, err := client.LookupTransfer(ctx, Hash{1}, 0); !errors.Is(err, ErrNotFound) || ctx.Err() != nil {
		t.Errorf("the error is %v, expected ErrNotFound before the deadline", err)
	}
}
