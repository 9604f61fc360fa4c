package client

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// falseNonceBackend adds offset to each nonce that it reports, or fails with err.
type falseNonceBackend struct {
	faultyBackend
	offset, readCount atomic.Uint64
	err               error
}

func newFalseNonceBackend(ledger *rpctest.Chain, offset uint64) *falseNonceBackend {
	backend := &falseNonceBackend{faultyBackend: faultyBackend{Chain: ledger}}
	backend.offset.Store(offset)
	return backend
}

func (b *falseNonceBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	b.readCount.Add(1)
	account, _ := b.Chain.GetAccount(ctx, address)
	account.Nonce += b.offset.Load()
	return account, b.err
}

func TestHostileMinorityCannotSetANonce(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 3)
	sender := signTransfer(ledger, 0, 0, 1).Sender
	overloaded := newFalseNonceBackend(ledger, 0)
	overloaded.err = &api.UnavailableError{Reason: api.ReasonOverloaded}
	for _, offset := range []uint64{1 << 40, 1, ^uint64(0)} {
		hostile := newFalseNonceBackend(ledger, offset)
		for _, honest := range []api.Backend{ledger, overloaded} {
			client, err := New(serveManyNodes(t, ledger, honest, hostile))
			expectNoError(t, err)
			t.Cleanup(client.Close)
			for range 60 {
				nonce, err := client.GetNonce(t.Context(), sender)
				if (honest == ledger && nonce != 3) || (honest == overloaded && GetFailureReason(err) != ReasonOverloaded) {
					t.Fatalf("nonce is %d with error %v, expected 3, or overloaded if only hostile nodes respond", nonce, err)
				}
			}
		}
		if hostile.readCount.Load() == 0 {
			t.Error("no hostile node was queried")
		}
	}
}

func TestWalletRecoversFromAFalseNonce(t *testing.T) {
	t.Parallel()
	// The payment of 1 is signed with the false nonce. It is applied once the later payments reach that nonce.
	for falseNonce, expectedTotal := range map[uint64]uint64{1 << 40: 30, 2: 31} {
		ledger, recipient := rpctest.NewChain(t, "test"), GenerateKey().GetPublicKey()
		backend := newFalseNonceBackend(ledger, falseNonce)
		backend.submit = func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			if backend.offset.Load() == 0 {
				ledger.Submit(ctx, request, deliver)
			} else {
				refuseAll(ReasonStaleNonce)(ctx, request, deliver)
			}
		}
		client, _ := startClient(t, ledger, Config{}, backend)
		wallet := client.NewWallet(GenerateKey())
		result, err := wallet.Send(t.Context(), recipient, 1, SubmitOptions{MaxRefusals: 1})
		if err != nil || result.Status != StatusUnknown || result.Transfer.Nonce != falseNonce {
			t.Fatalf("result is %+v with error %v, expected unknown with nonce %d", result, err, falseNonce)
		}
		backend.offset.Store(0)
		for range 3 {
			result, err := wallet.Send(t.Context(), recipient, 10, SubmitOptions{})
			expectNoError(t, err)
			expectResult(t, result, StatusFinal, "")
		}
		account, _ := ledger.GetAccount(t.Context(), recipient)
		if total := account.Balance - rpctest.InitialBalance; total != expectedTotal {
			t.Errorf("with false nonce %d the recipient got %d, expected %d", falseNonce, total, expectedTotal)
		}
	}
}

func TestWalletKeepsTheNonceOfATransferThatWasOnceUnknown(t *testing.T) {
	t.Parallel()
	ledger, recipient := rpctest.NewChain(t, "test"), GenerateKey().GetPublicKey()
	backend := &faultyBackend{Chain: ledger}
	backend.submit = func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		if backend.receivedCount.Load() == 1 {
			refuseAll(ReasonStaleNonce)(ctx, request, deliver)
		} else {
			refuseAll(ReasonNoQuorum)(ctx, request, deliver)
		}
	}
	client, _ := startClient(t, ledger, Config{}, backend)
	wallet, options := client.NewWallet(GenerateKey()), SubmitOptions{MaxRefusals: 1, Timeout: time.Minute}
	first, err := wallet.Send(t.Context(), recipient, 1, options)
	expectNoError(t, err)
	expectResult(t, first, StatusUnknown, ReasonInvalidProof)
	expectResult(t, wallet.Submit(t.Context(), first.Transfer, options), StatusUnknown, ReasonNoQuorum)
	if next, err := wallet.Sign(t.Context(), recipient, 2); err != nil || next.Nonce != 1 {
		t.Errorf("the next payment has nonce %d and error %v, expected 1", next.Nonce, err)
	}
}

// remoteSigner exposes only crypto.Signer. It fails with err, or signs with another key.
type remoteSigner struct {
	crypto.Signer
	signingKey *Key
	err        error
}

func (s *remoteSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, err := s.signingKey.Sign(random, message, options)
	return signature, errors.Join(err, s.err)
}

func TestWalletUsesAnySignerAndFreesTheNonceOfAFailedSignature(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	signer := &remoteSigner{Signer: key, signingKey: key, err: io.ErrClosedPipe}
	wallet := client.NewWallet(signer)
	if _, err := wallet.Sign(t.Context(), recipient, 1); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error is %v, expected that of the signer", err)
	}
	signer.signingKey, signer.err = GenerateKey(), nil
	if _, err := wallet.Sign(t.Context(), recipient, 1); err == nil {
		t.Error("the signature of another key was accepted")
	}
	signer.signingKey = key
	if result, err := wallet.Send(t.Context(), recipient, 1, SubmitOptions{}); err != nil || result.Outcome != Applied {
		t.Errorf("result is %+v with error %v, expected applied", result, err)
	}
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	expectNoError(t, err)
	if _, err := client.NewWallet(ecdsaKey).Sign(t.Context(), recipient, 1); err == nil {
		t.Error("an ECDSA signer was accepted")
	}
}

func TestWalletKeepsManyTransfersInFlight(t *testing.T) {
	t.Parallel()
	ledger, recipient := buildChain(t, 3), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger}, nil, nil)
	wallet := client.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519())
	var payments sync.WaitGroup
	for range 200 {
		payments.Go(func() {
			if result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{}); err != nil || result.Outcome != Applied {
				t.Errorf("result is %+v, error is %v", result, err)
			}
		})
	}
	payments.Wait()
	if account, _ := ledger.GetAccount(t.Context(), recipient); account.Balance != rpctest.InitialBalance+1000 {
		t.Fatalf("balance is %d, expected 200 payments of 5", account.Balance)
	}
}

func TestWalletLeavesNoNonceGap(t *testing.T) {
	t.Parallel()
	ledger, recipient := rpctest.NewChain(t, "test"), GenerateKey().GetPublicKey()
	ledger.Order(ledger.SignTransfer(9, 0, 1))
	var behavior atomic.Value
	client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		behavior.Load().(submitFunction)(ctx, request, deliver)
	}})
	wallet := client.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519())
	send := func(submit submitFunction, amount uint64, status Status, reason Reason) {
		t.Helper()
		behavior.Store(submit)
		result, err := wallet.Send(t.Context(), recipient, amount, SubmitOptions{MaxRefusals: 1})
		expectNoError(t, err)
		expectResult(t, result, status, reason)
	}
	send(refuseAll(ReasonOverloaded), 1, StatusRefused, ReasonOverloaded)
	send(respondToAll(api.Result{Status: api.StatusFinal, Outcome: transfer.Applied, Height: 1}), 10, StatusUnknown,
		ReasonInvalidProof)
	send(ledger.Submit, 100, StatusFinal, "")
	ledger.Order(ledger.SignTransfer(0, 2, 1), ledger.SignTransfer(0, 3, 1))
	send(ledger.Submit, 1000, StatusRefused, ReasonStaleNonce)
	send(ledger.Submit, 10000, StatusFinal, "")
	if account, _ := ledger.GetAccount(t.Context(), recipient); account.Balance != rpctest.InitialBalance+10110 {
		t.Fatalf("balance is %d, expected the unknown and the final payments once each", account.Balance)
	}
}
