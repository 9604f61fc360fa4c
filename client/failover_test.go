package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// prunedBackend has deleted its first blocks.
type prunedBackend struct{ *rpctest.Chain }

func (prunedBackend) GetStatus() api.NodeStatus {
	return api.NodeStatus{State: "voting", EarliestHeight: 100}
}

func (prunedBackend) LookupTransfer(context.Context, Hash, Percent, bool) (api.Result, error) {
	return api.Result{}, api.ErrNotFound
}

func TestSearchReachesTheArchive(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	pruned, signed := prunedBackend{ledger}, signTransfer(ledger, 0, 0, 1)
	id := signed.ComputeID(ledger.Network.ChainID)
	for _, isArchiveDown := range []bool{false, true} {
		client, servers := startClient(t, ledger, Config{}, nil, pruned, pruned, pruned)
		client.stragglerTimeout = time.Hour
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
}
