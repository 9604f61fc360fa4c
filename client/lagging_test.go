package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// laggingLookupBackend also searches only the blocks that it has received.
type laggingLookupBackend struct {
	delayedBackend
	// isPending reports a missing transfer as pending.
	isPending bool
}

func (b laggingLookupBackend) LookupTransfer(ctx context.Context, id Hash, threshold Percent, withInclusion bool) (api.Result, error) {
	result, err := b.getView().LookupTransfer(ctx, id, threshold, withInclusion)
	if err != nil && b.isPending {
		return api.Result{ID: id, Status: api.StatusUnknown, Reason: api.ReasonPending}, nil
	}
	return result, err
}

func TestLaggingNodesDoNotDenyAFinalTransfer(t *testing.T) {
	type lag struct {
		duration           time.Duration
		isPending, isFound bool
	}
	runCases(t, map[string]lag{
		"short lag": {5 * time.Second, false, true}, "pending": {time.Second, true, true}, "partition": {time.Hour, false, false},
	}, func(t *testing.T, test lag) {
		for _, nodeCount := range []int{1, 5} {
			for name, search := range map[string]func(*Client, Hash) (bool, error){
				"look-up": func(client *Client, id Hash) (bool, error) {
					result, err := client.LookupTransfer(t.Context(), id, 0)
					return result.Status == StatusFinal, err
				},
				"proof": func(client *Client, id Hash) (bool, error) {
					_, _, err := client.GetProof(t.Context(), id, 0)
					return err == nil, err
				},
			} {
				ledger := buildChain(t, 1)
				lagging, signed := laggingLookupBackend{delayedBackend{ledger.Clone(), ledger, time.Now().Add(test.duration)}, test.isPending}, ledger.SignTransfer(0, 7, 1)
				ledger.Order(signed)
				client, _ := startClient(t, ledger, Config{}, slices.Repeat([]api.Backend{lagging}, nodeCount)...)
				if isFound, err := search(client, signed.ComputeID(ledger.Network.ChainID)); isFound != test.isFound || errors.Is(err, ErrNotFound) || (err == nil) != isFound {
					t.Errorf("%s at %d nodes: isFound is %t with error %v, expected %t and not ErrNotFound", name, nodeCount, isFound, err, test.isFound)
				}
			}
		}
	})
}

// oldStateBackend orders transfers, and claims until readyAt that its state from before them has passed the read index.
type oldStateBackend struct{ laggingLookupBackend }

func (oldStateBackend) WaitForNewBlocks(context.Context) error { return nil }

func (b oldStateBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.current.Submit(ctx, request, deliver)
}

func (b oldStateBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	return b.current.WaitForCommitChain(ctx, height, threshold, false)
}

func startOldStateNode(t *testing.T, duration time.Duration) (*Client, *rpctest.Chain) {
	ledger := buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, oldStateBackend{laggingLookupBackend{delayedBackend: delayedBackend{ledger.Clone(), ledger, time.Now().Add(duration)}}})
	return client, ledger
}

func TestReadReflectsTheClientsOwnResult(t *testing.T) {
	readers := map[string]heightReader{"account": heightReaders["account"], "final height": heightReaders["final height"], "history": heightReaders["history"]}
	runCases(t, readers, func(t *testing.T, read heightReader) {
		for _, threshold := range []Percent{1, DefaultThreshold} {
			client, ledger := startOldStateNode(t, 3*time.Second)
			expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 7, 1), SubmitOptions{Threshold: threshold}), StatusFinal, "")
			expectHeight(t, read, client, 2, nil)
			client, ledger = startOldStateNode(t, time.Hour)
			expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 7, 1), SubmitOptions{Threshold: threshold}), StatusFinal, "")
			expectHeight(t, read, client, 1, ErrStale)
		}
	})
}

func TestReadReflectsEveryTransferThatTheClientHasProved(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, ledger := startOldStateNode(t, time.Hour)
		ledger.Order(ledger.SignTransfer(0, 7, 1))
		_, err := client.proveCommit(t.Context(), 2, DefaultThreshold, nil)
		expectNoError(t, err)
		expectHeight(t, heightReaders["account"], client, 1, ErrStale)
	})
}

func TestLookupReflectsTheClientsOwnResult(t *testing.T) {
	runCases(t, map[string]time.Duration{"short lag": 4 * time.Second, "long lag": time.Hour}, func(t *testing.T, duration time.Duration) {
		client, ledger := startOldStateNode(t, duration)
		submitted := client.Submit(t.Context(), signTransfer(ledger, 0, 7, 1), SubmitOptions{})
		expectResult(t, submitted, StatusFinal, "")
		if result, err := client.LookupTransfer(t.Context(), submitted.ID, 0); errors.Is(err, ErrNotFound) || (result.Status == StatusFinal) != (duration < time.Hour) {
			t.Errorf("the result is %+v with error %v", result, err)
		}
	})
}

func TestKnownIssueLyingNodesHideTheLastMinute(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, ledger := startOldStateNode(t, time.Hour)
		ledger.Order(ledger.SignTransfer(0, 7, 1))
		testutil.ExpectFailure(t, "no listed node is honest", func() error {
			if account, err := client.GetAccount(t.Context(), getTestAddress(0)); err == nil && account.Height < 2 {
				return fmt.Errorf("the state has the height %d, expected 2 or an error", account.Height)
			}
			return nil
		})
	})
}
