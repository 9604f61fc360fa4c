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

// prunedBackend lacks its first blocks. Its status is that of another node behind the same URL, which holds them all.
type prunedBackend struct{ *rpctest.Chain }

func (prunedBackend) LookupTransfer(context.Context, Hash, Percent, bool) (api.Result, error) {
	return api.Result{}, &api.PartialSearchError{Err: api.ErrNotFound, EarliestHeight: 100}
}

func TestSearchReachesTheArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		pruned, signed := prunedBackend{ledger}, signTransfer(ledger, 0, 0, 1)
		id := signed.ComputeID(ledger.Network.ChainID)
		for _, isArchiveDown := range []bool{false, true} {
			client, servers := startClient(t, ledger, Config{}, nil, pruned, pruned, pruned)
			findNode(client, 0).pauseRequests(maxAvoidance)
			if isArchiveDown {
				servers[0].Stop()
			}
			_, lookupErr := client.LookupTransfer(t.Context(), id, 0)
			_, _, proofErr := client.GetProof(t.Context(), id, 0)
			if err := errors.Join(lookupErr, proofErr); errors.Is(err, ErrNotFound) || (err != nil) != isArchiveDown {
				t.Errorf("with isArchiveDown %t the error is %v", isArchiveDown, err)
			}
			if _, err := client.LookupTransfer(t.Context(), Hash{1}, 0); errors.Is(err, ErrNotFound) == isArchiveDown {
				t.Errorf("with isArchiveDown %t the error for an absent id is %v", isArchiveDown, err)
			}
		}
	})
}

func TestNotFoundNeedsThreeNodes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, servers := startClient(t, buildChain(t, 1), Config{}, nil, nil, nil)
		servers[2].Stop()
		if _, err := client.LookupTransfer(t.Context(), Hash{1}, 0); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("the error is %v, expected one that is not ErrNotFound", err)
		}
	})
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
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		signed := signTransfer(ledger, 0, 0, 1)
		for name, others := range map[string][]api.Backend{
			"lagging archives":        slices.Repeat([]api.Backend{notFoundBackend{ledger}}, 100),
			"pending at pruned nodes": slices.Repeat([]api.Backend{pendingPrunedBackend{prunedBackend{ledger}}}, 30),
		} {
			client, _ := startClient(t, ledger, Config{}, append([]api.Backend{nil}, others...)...)
			findNode(client, 0).pauseRequests(time.Hour) // The current archive is called last.
			if result, err := client.LookupTransfer(t.Context(), signed.ComputeID(ledger.Network.ChainID), 0); result.Status != StatusFinal {
				t.Errorf("%s: the result is %+v with error %v, expected final", name, result, err)
			}
		}
	})
}

// blockedLookupBackend never responds to LookupTransfer.
type blockedLookupBackend struct{ *rpctest.Chain }

func (blockedLookupBackend) LookupTransfer(ctx context.Context, _ Hash, _ Percent, _ bool) (api.Result, error) {
	<-ctx.Done()
	return api.Result{}, ctx.Err()
}

func TestUnresponsiveArchiveDoesNotBlockAPendingResult(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		pending := pendingPrunedBackend{prunedBackend{ledger}}
		client, _ := startClient(t, ledger, Config{}, blockedLookupBackend{ledger}, pending, pending, pending)
		result, err := client.LookupTransfer(t.Context(), Hash{1}, 0)
		expectNoError(t, err)
		expectResult(t, result, StatusUnknown, ReasonPending)
	})
}

func TestUnresponsiveNodeDoesNotBlockTheNotFoundOfAnArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		pruned := prunedBackend{ledger}
		client, _ := startClient(t, ledger, Config{}, blockedLookupBackend{ledger}, nil, pruned, pruned, pruned)
		if _, err := client.LookupTransfer(t.Context(), Hash{1}, 0); !errors.Is(err, ErrNotFound) {
			t.Errorf("the error is %v, expected ErrNotFound", err)
		}
	})
}

// partitionedBackend has no quorum, and reports every transfer as pending.
type partitionedBackend struct{ staleBackend }

func (partitionedBackend) GetStatus() api.NodeStatus { return api.NodeStatus{State: "no_quorum"} }

func (partitionedBackend) LookupTransfer(_ context.Context, id Hash, _ Percent, _ bool) (api.Result, error) {
	return api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}, nil
}

func TestProofOfAPendingTransferIsUnavailableWithoutAQuorum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		client, _ := startClient(t, ledger, Config{}, partitionedBackend{staleBackend{ledger}})
		if _, _, err := client.GetProof(t.Context(), Hash{1}, 0); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("the error is %v, expected one other than ErrNotFound", err)
		}
	})
}
