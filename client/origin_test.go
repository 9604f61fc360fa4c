package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// laggingBackend reports the nonce 0 until a read has waited for new blocks.
type laggingBackend struct {
	*rpctest.Chain
	hasWaited atomic.Bool
	// waitErr is the result of WaitForNewBlocks.
	waitErr error
}

func (b *laggingBackend) WaitForNewBlocks(context.Context) error {
	b.hasWaited.Store(b.waitErr == nil)
	return b.waitErr
}

func (b *laggingBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	if b.hasWaited.Load() {
		return b.Chain.GetAccount(ctx, address)
	}
	return api.Account{Exists: true, Balance: rpctest.InitialBalance}, nil
}

func expectReceivedAmount(t *testing.T, ledger *rpctest.Chain, recipient Address, expected uint64) {
	t.Helper()
	if account, _ := ledger.GetAccount(t.Context(), recipient); account.Balance != rpctest.InitialBalance+expected {
		t.Fatalf("the recipient received %d, expected %d", account.Balance-rpctest.InitialBalance, expected)
	}
}

func TestNewWalletReadsAFreshNonce(t *testing.T) {
	t.Parallel()
	for _, waitErr := range []error{nil, &api.UnavailableError{Reason: api.ReasonNoQuorum}} {
		ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
		for range 3 {
			client, _ := startClient(t, ledger, Config{}, &laggingBackend{Chain: ledger}, &laggingBackend{Chain: ledger, waitErr: waitErr})
			result, err := client.NewWallet(&remoteSigner{Signer: key, signingKey: key}).Send(t.Context(), recipient, 5, SubmitOptions{})
			expectNoError(t, err)
			expectResult(t, result, StatusFinal, "")
		}
		expectReceivedAmount(t, ledger, recipient, 15)
	}
}

func TestTwoDifferentNoncesHaveNoMedian(t *testing.T) {
	t.Parallel()
	if median, found := findMedian([]uint64{3, 4}, 1); found {
		t.Errorf("median is %d, expected none", median)
	}
}

func TestPaymentWithAnOutdatedNonceIsNotReportedAsPaid(t *testing.T) {
	t.Parallel()
	ledger, key, recipient := rpctest.NewChain(t, "test"), GenerateKey(), GenerateKey().GetPublicKey()
	backend := newFalseNonceBackend(ledger, 0)
	client, _ := startClient(t, ledger, Config{}, backend)
	first, err := client.NewWallet(key).Send(t.Context(), recipient, 5, SubmitOptions{})
	expectNoError(t, err)
	backend.offset.Store(^uint64(0))
	wallet := client.NewWallet(key.ToEd25519())
	second, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{})
	expectNoError(t, err)
	if second.ID != first.ID || second.ConflictID != first.ID {
		t.Fatalf("the second result is %+v, expected id and conflict id %s", second, first.ID)
	}
	expectResult(t, second, StatusRefused, ReasonStaleNonce)
	expectResult(t, client.NewWallet(key).Submit(t.Context(), second.Transfer, SubmitOptions{}), StatusRefused, ReasonStaleNonce)
	expectResult(t, client.NewWallet(key).Submit(t.Context(), first.Transfer, SubmitOptions{}), StatusFinal, "")
	third, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{})
	expectNoError(t, err)
	expectResult(t, third, StatusFinal, "")
	expectReceivedAmount(t, ledger, recipient, 10)
}

func TestDeterministicSignatureCountsAsARetry(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	for nonce, isDeterministicFirst := range []bool{true, false} {
		randomized := Transfer{Sender: key.GetPublicKey(), Recipient: key.GetPublicKey(), Amount: 5, Nonce: uint64(nonce)}
		deterministic := randomized
		randomized.SignRandomized(ledger.Network.ChainID, key)
		deterministic.Sign(ledger.Network.ChainID, key)
		ordered, retried := randomized, deterministic
		if isDeterministicFirst {
			ordered, retried = deterministic, randomized
		}
		expectResult(t, client.Submit(t.Context(), ordered, SubmitOptions{}), StatusFinal, "")
		result := client.Submit(t.Context(), retried, SubmitOptions{})
		if isDeterministicFirst {
			expectResult(t, client.VerifyOrigin(t.Context(), result, key), StatusUnknown, ReasonNonceConflict)
		} else {
			expectResult(t, client.VerifyOrigin(t.Context(), result, key), StatusFinal, "")
		}
	}
}

// startSwitchableClient returns a client of one node that responds with the stored result, or is honest while that is nil.
func startSwitchableClient(t *testing.T, ledger *rpctest.Chain) (*Client, *atomic.Pointer[api.Result]) {
	response := new(atomic.Pointer[api.Result])
	client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger,
		submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			if current := response.Load(); current != nil {
				respondToAll(*current)(ctx, request, deliver)
			} else {
				ledger.Submit(ctx, request, deliver)
			}
		}})
	return client, response
}

func TestRefusedEqualPaymentsNeverShareAnID(t *testing.T) {
	t.Parallel()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for name, refusal := range map[string]struct {
		ctx     context.Context
		options SubmitOptions
	}{
		"refused by the node": {t.Context(), SubmitOptions{MaxRefusals: 1}},
		"canceled":            {canceled, SubmitOptions{}},
		"invalid option":      {t.Context(), SubmitOptions{Threshold: MaxThreshold + 1}},
	} {
		for _, retryOrder := range [][]int{{0, 1, 2}, {2, 1, 0}, {2}} {
			t.Run(fmt.Sprint(name, retryOrder), func(t *testing.T) {
				t.Parallel()
				ledger, recipient := rpctest.NewChain(t, "test"), GenerateKey().GetPublicKey()
				client, response := startSwitchableClient(t, ledger)
				response.Store(&api.Result{Status: api.StatusRefused, Reason: api.ReasonNoQuorum})
				wallet, transfers, ids := client.NewWallet(GenerateKey()), []Transfer{}, map[Hash]bool{}
				for range 3 {
					signed, err := wallet.Sign(t.Context(), recipient, 5)
					expectNoError(t, err)
					result := wallet.Submit(refusal.ctx, signed, refusal.options)
					if result.Status != StatusRefused || ids[result.ID] {
						t.Fatalf("result is %+v, expected a refusal with a new id", result)
					}
					transfers, ids[result.ID] = append(transfers, signed), true
				}
				response.Store(nil)
				paidAmount := uint64(0)
				for _, index := range retryOrder {
					if result := wallet.Submit(t.Context(), transfers[index], SubmitOptions{}); result.Outcome == Applied {
						paidAmount += 5
					} else if index == 2 || result.Reason != ReasonStaleNonce {
						t.Fatalf("the result of retry %d is %+v", index, result)
					}
				}
				expectReceivedAmount(t, ledger, recipient, paidAmount)
			})
		}
	}
}

func TestDisprovedRefusalIsNotPassedOn(t *testing.T) {
	t.Parallel()
	ledger := rpctest.NewChain(t, "test")
	for _, reason := range []Reason{ReasonInvalidSignature, ReasonInvalidTransfer, ReasonInvalidRecipient} {
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: refuseAll(reason)})
		expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{MaxRefusals: 1}), StatusRefused, ReasonInvalidProof)
	}
}

func TestTransferOfAnotherChainIsNeverStale(t *testing.T) {
	t.Parallel()
	client, _ := startClient(t, buildChain(t, 1), Config{}, nil)
	signed := signTransfer(rpctest.NewChain(t, "other"), 0, 0, 7)
	expectResult(t, client.Submit(t.Context(), signed, SubmitOptions{}), StatusRefused, ReasonInvalidSignature)
}

func TestInvalidTransferReservesNoNonce(t *testing.T) {
	t.Parallel()
	ledger, invalid := rpctest.NewChain(t, "test"), signTransfer(rpctest.NewChain(t, "other"), 0, 0, 7)
	client, response := startSwitchableClient(t, ledger)
	response.Store(&api.Result{Status: api.StatusUnknown, Reason: api.ReasonNoncePruned})
	wallet := client.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519())
	expectResult(t, wallet.Submit(t.Context(), invalid, SubmitOptions{}), StatusRefused, ReasonInvalidSignature)
	if next, err := wallet.Sign(t.Context(), invalid.Recipient, 7); err != nil || next.Nonce != 0 {
		t.Errorf("the next payment has nonce %d and error %v, expected 0", next.Nonce, err)
	}
}

func TestWalletResendsALowerNonceWhileAPaymentWaits(t *testing.T) {
	t.Parallel()
	ledger, recipient := rpctest.NewChain(t, "test"), GenerateKey().GetPublicKey()
	var lostCount atomic.Int64
	client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger,
		submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
			// The first submission of nonce 0 and its first resend end as unknown.
			if request.Transfers[0].Nonce != 0 || lostCount.Add(1) > 2 {
				ledger.Submit(ctx, request, deliver)
				return
			}
			deliver([]api.Result{{Status: api.StatusUnknown, Reason: api.ReasonNoncePruned}})
			ledger.Order(request.Transfers[1:]...)
			ledger.WatchTransfers(ctx, request, func(results []api.Result) {
				deliver(slices.DeleteFunc(results, func(result api.Result) bool { return result.RequestIndex == 0 }))
			})
		}})
	wallet := client.NewWallet(GenerateKey())
	for _, expected := range []Result{{Status: StatusUnknown, Reason: ReasonNoncePruned}, {Status: StatusFinal}} {
		result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{})
		expectNoError(t, err)
		expectResult(t, result, expected.Status, expected.Reason)
	}
	expectReceivedAmount(t, ledger, recipient, 10)
}

// hungBackend never responds to an account query.
type hungBackend struct{ *rpctest.Chain }

func (hungBackend) GetAccount(ctx context.Context, _ Address) (api.Account, error) {
	<-ctx.Done()
	return api.Account{}, ctx.Err()
}

func TestTimeoutOfSendCoversTheNonceQuery(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, hungBackend{ledger})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	wallet := client.NewWallet(key)
	var payments sync.WaitGroup
	for range 10 {
		payments.Go(func() {
			if _, err := wallet.Send(ctx, key.GetPublicKey(), 5, SubmitOptions{Timeout: 50 * time.Millisecond}); err == nil || ctx.Err() != nil {
				t.Errorf("error is %v and the context's is %v, expected the timeout of the options", err, ctx.Err())
			}
		})
	}
	payments.Wait()
}

func TestNonceQueryDoesNotWaitForAHungNode(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, hungBackend{ledger}, nil)
	ctx, cancel := context.WithTimeout(t.Context(), nonceTimeout*2/3)
	defer cancel()
	if nonce, err := client.GetNonce(ctx, signTransfer(ledger, 0, 0, 1).Sender); nonce != 1 || ctx.Err() != nil {
		t.Errorf("nonce is %d with error %v and the context's error %v, expected 1 before the timeout", nonce, err, ctx.Err())
	}
}

func TestFormattingNeverPrintsTheSeed(t *testing.T) {
	t.Parallel()
	seed := [32]byte(bytes.Repeat([]byte{'Z'}, 32))
	key := DeriveKey(seed)
	type holder struct {
		Exported   Key
		unexported Key
		pointer    *Key
	}
	for _, value := range []any{key, *key, holder{*key, *key, key}, &holder{*key, *key, key}, []Key{*key}, key.private, *key.private} {
		for _, verb := range strings.Fields("%v %+v %#v %s %q %x %X %d %t %c") {
			if text := fmt.Sprintf(verb, value); regexp.MustCompile(`(?i)((90|5a|Z)(, 0x| |)){8}`).MatchString(text) {
				t.Errorf("%s of %T prints the seed: %s", verb, value, text)
			}
		}
	}
}

func TestTimerDelayIsPositive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-time.Second, 0} {
			if delay := getTimerDelay(time.Now().Add(offset)); delay <= 0 {
				t.Errorf("the delay for a deadline in %s is %s, expected a positive one", offset, delay)
			}
		}
	})
}

func TestConcurrentRetryOfAPaymentIsNeverStale(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	wallet := client.NewWallet(key)
	signed, err := wallet.Sign(t.Context(), key.GetPublicKey(), 5)
	expectNoError(t, err)
	retried := signed
	retried.Sign(ledger.Network.ChainID, key)
	expectResult(t, client.Submit(t.Context(), retried, SubmitOptions{}), StatusFinal, "")
	for range 2 {
		expectResult(t, wallet.Submit(t.Context(), signed, SubmitOptions{}), StatusUnknown, ReasonNonceConflict)
	}
}

func TestResultWithoutASignaturePrefixIsChecked(t *testing.T) {
	t.Parallel()
	ledger, key := rpctest.NewChain(t, "test"), GenerateKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	for _, expected := range []Result{{Status: StatusFinal}, {Status: StatusRefused, Reason: ReasonStaleNonce}} {
		signed := Transfer{Sender: key.GetPublicKey(), Recipient: key.GetPublicKey(), Amount: 5}
		signed.SignRandomized(ledger.Network.ChainID, key)
		result := client.Submit(t.Context(), signed, SubmitOptions{})
		result.signaturePrefix = 0
		expectResult(t, client.VerifyOrigin(t.Context(), result, key), expected.Status, expected.Reason)
	}
}

// slowRoundBackend takes longer than queryHedgeDelay to finalize new blocks.
type slowRoundBackend struct{ *rpctest.Chain }

func (slowRoundBackend) WaitForNewBlocks(ctx context.Context) error {
	return waitForDuration(ctx, 2*queryHedgeDelay)
}

func TestQuickLyingNodeOfTwoCannotSetANonce(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	client, _ := startClient(t, ledger, Config{}, slowRoundBackend{ledger}, newFalseNonceBackend(ledger, ^uint64(0)))
	client.stragglerTimeout = time.Hour
	if nonce, err := client.sampleNonce(t.Context(), signTransfer(ledger, 0, 0, 1).Sender, 0); !errors.Is(err, errNoncesDiffer) {
		t.Errorf("nonce is %d with error %v, expected errNoncesDiffer", nonce, err)
	}
}

func TestSkippedNoncesAreBoundedAndFilledWithCoveredTransfers(t *testing.T) {
	t.Parallel()
	ledger, recipient := rpctest.NewChain(t, "test"), GenerateKey().GetPublicKey()
	client, response := startSwitchableClient(t, ledger)
	wallet := client.NewWallet(GenerateKey())
	for range maxSkippedCount + 1 {
		signed, err := wallet.Sign(t.Context(), recipient, 5)
		expectNoError(t, err)
		wallet.nonces.recordResult(&Result{Status: StatusRefused, Reason: ReasonNoQuorum, Transfer: signed})
	}
	response.Store(&api.Result{Status: api.StatusRefused, Reason: api.ReasonNoQuorum})
	if result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{MaxRefusals: 1}); err == nil {
		t.Fatalf("result is %+v, expected an error before signing", result)
	}
	response.Store(nil)
	result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{Timeout: time.Hour})
	expectNoError(t, err)
	expectReceivedAmount(t, ledger, recipient, 5)
	if filler := ledger.FindConflict(transfer.Transfer{Sender: result.Transfer.Sender}).Transfer; filler.Amount == 0 {
		t.Errorf("the filler is %+v, expected a positive amount", filler)
	}
}
