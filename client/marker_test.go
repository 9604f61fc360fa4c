package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func newExternalWallet(client *Client, key *Key) *Wallet {
	return client.NewWallet(&remoteSigner{Signer: key, signingKey: key})
}

func TestExternalSignerRepeatsNoPaymentBehindLaggingNodes(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	backend := newFalseNonceBackend(ledger, 0)
	client, _ := startClient(t, ledger, Config{}, backend)
	for index, lag := range []uint64{0, 1, 2, 3} {
		backend.offset.Store(-lag)
		result, err := newExternalWallet(client, key).Send(t.Context(), recipient, 5, SubmitOptions{})
		expectNoError(t, err)
		expectResult(t, result, StatusFinal, "")
		expectReceivedAmount(t, ledger, recipient, 5*uint64(index+1))
	}
}

func TestOneOfTwoExternalSignersOwnsAnEqualPayment(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	first := newExternalWallet(client, key)
	var signed [2]Transfer
	for index := range signed {
		var err error
		signed[index], err = first.Sign(t.Context(), recipient, 5)
		expectNoError(t, err)
	}
	other, err := newExternalWallet(client, key).Send(t.Context(), recipient, 5, SubmitOptions{})
	if other.Status != StatusFinal || other.Transfer != signed[1] {
		t.Fatalf("the result is %+v with error %v, expected that %+v is final", other, err, signed[1])
	}
	for range 2 {
		expectResult(t, first.Submit(t.Context(), signed[1], SubmitOptions{}), StatusUnknown, ReasonNonceConflict)
		expectResult(t, first.Submit(t.Context(), signed[0], SubmitOptions{}), StatusRefused, ReasonStaleNonce)
	}
	next, err := first.Send(t.Context(), recipient, 5, SubmitOptions{})
	expectNoError(t, err)
	expectResult(t, next, StatusFinal, "")
	expectReceivedAmount(t, ledger, recipient, 10)
}

// payConcurrently makes paymentCount payments of 5 with each wallet, and returns the number of applied ones.
func payConcurrently(t *testing.T, recipient Address, paymentCount int, wallets ...*Wallet) uint64 {
	var payments sync.WaitGroup
	var appliedCount atomic.Uint64
	var appliedIDs sync.Map
	for range paymentCount {
		for _, wallet := range wallets {
			payments.Go(func() {
				result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{Timeout: 5 * time.Minute})
				if err != nil {
					t.Error(err)
				} else if result.Outcome == Applied {
					appliedCount.Add(1)
					if _, isRepeated := appliedIDs.LoadOrStore(result.ID, true); isRepeated {
						t.Errorf("two payments are applied as transfer %s", result.ID)
					}
				}
			})
		}
	}
	payments.Wait()
	return appliedCount.Load()
}

func TestConcurrentExternalSignersShareNoPayment(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	payConcurrently(t, GenerateKey().GetPublicKey(), 20, newExternalWallet(client, key), newExternalWallet(client, key), newExternalWallet(client, key))
}

func TestExternalSignerNeedsOneMarkerForManyPayments(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	wallet := newExternalWallet(client, key)
	appliedCount := payConcurrently(t, recipient, 100, wallet)
	if account, _ := ledger.GetAccount(t.Context(), key.GetPublicKey()); appliedCount != 100 || account.Nonce != 101 {
		t.Errorf("%d payments are applied and the nonce is %d, expected 100 and 101", appliedCount, account.Nonce)
	}
	wallet.ownership.mutex.Lock()
	defer wallet.ownership.mutex.Unlock()
	if tracker := wallet.ownership; len(tracker.signed)+len(tracker.isFinal) != 0 {
		t.Errorf("the tracker holds %d transfers and %d results, expected none", len(tracker.signed), len(tracker.isFinal))
	}
}

func TestExternalSignerOwnsAPaymentAfterOneThatBypassedTheWallet(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	wallet := newExternalWallet(client, key)
	signed, err := wallet.Sign(t.Context(), key.GetPublicKey(), 5)
	expectNoError(t, err)
	expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusFinal, "")
	result, err := wallet.Send(t.Context(), key.GetPublicKey(), 5, SubmitOptions{})
	expectNoError(t, err)
	expectResult(t, result, StatusFinal, "")
}

func TestRefusalsLeaveAnExternalSignerItsNonces(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	client, response := startSwitchableClient(t, ledger)
	wallet, refusal := newExternalWallet(client, key), &api.Result{Status: api.StatusRefused, Reason: api.ReasonNoQuorum}
	response.Store(refusal)
	if result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{MaxRefusals: 1}); err == nil {
		t.Fatalf("the result is %+v, expected an error for the refused marker", result)
	}
	// The next payment takes the nonce of the refused one if its amount differs, and otherwise fills it.
	for _, amount := range []uint64{5, 7, 5} {
		response.Store(nil)
		result, err := wallet.Send(t.Context(), recipient, amount, SubmitOptions{})
		expectNoError(t, err)
		expectResult(t, result, StatusFinal, "")
		response.Store(refusal)
		result, err = wallet.Send(t.Context(), recipient, 5, SubmitOptions{MaxRefusals: 1})
		expectNoError(t, err)
		expectResult(t, result, StatusRefused, ReasonNoQuorum)
	}
	expectReceivedAmount(t, ledger, recipient, 17)
}

func TestStoredTransferAboveAnotherWalletsMarkerIsUnknown(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	stopped, recipient := newExternalWallet(client, key), GenerateKey().GetPublicKey()
	var stored [3]Transfer
	for index := range stored {
		var err error
		stored[index], err = stopped.Sign(t.Context(), recipient, 5)
		expectNoError(t, err)
	}
	expectResult(t, client.Submit(t.Context(), stored[0], SubmitOptions{}), StatusFinal, "")
	other, err := newExternalWallet(client, key).Send(t.Context(), recipient, 5, SubmitOptions{})
	if other.Status != StatusFinal || other.Transfer != stored[2] {
		t.Fatalf("the result is %+v with error %v, expected that %+v is final", other, err, stored[2])
	}
	restarted := newExternalWallet(client, key)
	for range 2 {
		expectResult(t, restarted.Submit(t.Context(), stored[0], SubmitOptions{}), StatusFinal, "")
		expectResult(t, restarted.Submit(t.Context(), stored[1], SubmitOptions{}), StatusRefused, ReasonStaleNonce)
		expectResult(t, restarted.Submit(t.Context(), stored[2], SubmitOptions{}), StatusUnknown, ReasonNonceConflict)
	}
	// The submission of stored[1] has started, but has no result yet.
	concurrent := newExternalWallet(client, key)
	concurrent.ownership.recordResent(stored[1])
	expectResult(t, concurrent.Submit(t.Context(), stored[2], SubmitOptions{}), StatusUnknown, ReasonNonceConflict)
}

func TestStoredTransferAboveAReplacedOneIsFinal(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	sender := key.GetPublicKey()
	filler, replaced, later := buildFiller(sender, 0), Transfer{Sender: sender, Recipient: recipient, Amount: 5}, Transfer{Sender: sender, Recipient: recipient, Amount: 5, Nonce: 1}
	for _, unsigned := range []*Transfer{&filler, &replaced, &later} {
		unsigned.Sign(ledger.Network.ChainID, key)
	}
	expectResult(t, client.Submit(t.Context(), filler, SubmitOptions{}), StatusFinal, "")
	restarted := newExternalWallet(client, key)
	expectResult(t, restarted.Submit(t.Context(), replaced, SubmitOptions{}), StatusRefused, ReasonStaleNonce)
	expectResult(t, restarted.Submit(t.Context(), later, SubmitOptions{}), StatusFinal, "")
}

func TestRefusedTransferThatTakesItsNonceBackKeepsTheRun(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	client, response := startSwitchableClient(t, ledger)
	wallet := newExternalWallet(client, key)
	signPayment := func(amount uint64) Transfer {
		signed, err := wallet.Sign(t.Context(), recipient, amount)
		expectNoError(t, err)
		return signed
	}
	refused := signPayment(5)
	response.Store(&api.Result{Status: api.StatusRefused, Reason: api.ReasonNoQuorum})
	expectResult(t, wallet.Submit(t.Context(), refused, SubmitOptions{MaxRefusals: 1}), StatusRefused, ReasonNoQuorum)
	response.Store(nil)
	replacement, next := signPayment(6), signPayment(7)
	expectResult(t, client.Submit(t.Context(), refused, SubmitOptions{}), StatusFinal, "")
	expectResult(t, wallet.Submit(t.Context(), replacement, SubmitOptions{}), StatusRefused, ReasonStaleNonce)
	expectResult(t, wallet.Submit(t.Context(), next, SubmitOptions{}), StatusFinal, "")
}
