package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// prunedTransferBackend has pruned the block of the transfer with prunedID, if that is set.
type prunedTransferBackend struct {
	*rpctest.Chain
	prunedID atomic.Pointer[Hash]
}

func (b *prunedTransferBackend) isPruned(id Hash) bool {
	prunedID := b.prunedID.Load()
	return prunedID != nil && *prunedID == id
}

func (b *prunedTransferBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	b.Chain.Submit(ctx, request, func(results []api.Result) {
		results = slices.Clone(results)
		for index, result := range results {
			if b.isPruned(result.ID) {
				results[index] = api.Result{RequestIndex: result.RequestIndex, ID: result.ID, Status: api.StatusUnknown, Reason: api.ReasonNoncePruned}
			}
		}
		deliver(results)
	})
}

func (b *prunedTransferBackend) LookupTransfer(ctx context.Context, id Hash, threshold Percent, withInclusion bool) (api.Result, error) {
	if b.isPruned(id) {
		return api.Result{}, api.ErrNotFound
	}
	return b.Chain.LookupTransfer(ctx, id, threshold, withInclusion)
}

// startWalletAfterBypass returns an external signer's wallet that has not seen the result of its payment with nonce 1, which is pruned.
func startWalletAfterBypass(t *testing.T, minIdleTime time.Duration) (*Wallet, *prunedTransferBackend, Address) {
	backend, key := &prunedTransferBackend{Chain: rpctest.NewChain(t, "test")}, GenerateKey()
	client, _ := startClient(t, backend.Chain, Config{}, backend)
	wallet := newExternalWallet(client, key)
	client.stragglerTimeout, wallet.minIdleTime = time.Hour, minIdleTime
	signed, err := wallet.Sign(t.Context(), key.GetPublicKey(), 5)
	expectNoError(t, err)
	result := client.Submit(t.Context(), signed, SubmitOptions{})
	expectResult(t, result, StatusFinal, "")
	backend.prunedID.Store(&result.ID)
	return wallet, backend, key.GetPublicKey()
}

func TestIdleExternalSignerNeedsAMarkerOnlyAfterPruning(t *testing.T) {
	t.Parallel()
	for isPruned, expectedNonce := range map[bool]uint64{false: 2, true: 3} {
		wallet, backend, address := startWalletAfterBypass(t, 0)
		if !isPruned {
			backend.prunedID.Store(nil)
		}
		result, err := wallet.Send(t.Context(), address, 5, SubmitOptions{})
		expectNoError(t, err)
		if expectResult(t, result, StatusFinal, ""); result.Transfer.Nonce != expectedNonce {
			t.Errorf("with isPruned %t the nonce is %d, expected %d", isPruned, result.Transfer.Nonce, expectedNonce)
		}
	}
}

func TestPaymentAfterAPrunedNonceIsUnknownUntilAnArchiveResponds(t *testing.T) {
	t.Parallel()
	wallet, backend, address := startWalletAfterBypass(t, time.Hour)
	undecided, err := wallet.Send(t.Context(), address, 5, SubmitOptions{})
	expectNoError(t, err)
	expectResult(t, undecided, StatusUnknown, ReasonNonceConflict)
	next, err := wallet.Send(t.Context(), address, 5, SubmitOptions{})
	expectNoError(t, err)
	expectResult(t, next, StatusFinal, "")
	backend.prunedID.Store(nil)
	expectResult(t, wallet.Submit(t.Context(), undecided.Transfer, SubmitOptions{}), StatusFinal, "")
}

func TestIdleExternalSignerSignsBehindAnUnsubmittedTransfer(t *testing.T) {
	t.Parallel()
	wallet, backend, address := startWalletAfterBypass(t, time.Hour)
	for expectedNonce := uint64(2); expectedNonce < 4; expectedNonce++ {
		if signed, err := wallet.Sign(t.Context(), address, 5); signed.Nonce != expectedNonce {
			t.Fatalf("the transfer is %+v with error %v, expected the nonce %d", signed, err, expectedNonce)
		}
		wallet.minIdleTime = 0
	}
	if account, _ := backend.GetAccount(t.Context(), address); account.Nonce != 2 {
		t.Errorf("the account has the nonce %d, expected 2", account.Nonce)
	}
}
