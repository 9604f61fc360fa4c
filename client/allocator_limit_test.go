package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// refuseEqualPayments brings nonces to maxSkippedCount skipped nonces.
func refuseEqualPayments(t *testing.T, nonces *nonceAllocator, recipient Address) {
	t.Helper()
	for range maxSkippedCount + 1 {
		unsigned := Transfer{Recipient: recipient, Amount: 5}
		nonces.assignNonce(&unsigned)
		nonces.recordResult(&Result{Status: StatusRefused, Reason: ReasonUnreachable, Transfer: unsigned})
	}
	if _, isAtLimit := nonces.skipNoncesAtLimit(); !isAtLimit {
		t.Fatalf("%d nonces are skipped, expected the limit of %d", len(nonces.skipped), maxSkippedCount)
	}
}

func TestRefusedNonceBelowTheSkippedNoncesIsFilled(t *testing.T) {
	t.Parallel()
	for _, isNonceReadAgain := range []bool{false, true} {
		ledger, recipient := buildChain(t, 1), GenerateKey().GetPublicKey()
		client, _ := startClient(t, ledger, Config{}, nil)
		wallet := client.NewWallet(GenerateKey())
		first, err := wallet.Sign(t.Context(), recipient, 7)
		expectNoError(t, err)
		refuseEqualPayments(t, wallet.nonces, recipient)
		wallet.nonces.recordResult(&Result{Status: StatusRefused, Reason: ReasonUnreachable, Transfer: first})
		if isNonceReadAgain {
			wallet.nonces.setReportedNonce(first.Nonce)
		}
		result, err := wallet.Send(t.Context(), recipient, 3, SubmitOptions{Timeout: time.Minute})
		expectNoError(t, err)
		expectResult(t, result, StatusFinal, "")
		expectReceivedAmount(t, ledger, recipient, 3)
	}
}

func TestNoncesSkippedAfterAFalseReportBlockNoPayment(t *testing.T) {
	t.Parallel()
	ledger, recipient := buildChain(t, 1), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{}, nil)
	wallet := client.NewWallet(GenerateKey())
	wallet.nonces.setReportedNonce(1 << 40)
	refuseEqualPayments(t, wallet.nonces, recipient)
	result, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{Timeout: time.Minute})
	expectNoError(t, err)
	expectResult(t, result, StatusFinal, "")
	expectReceivedAmount(t, ledger, recipient, 5)
}

func TestGapFillersDoNotExhaustMaxInFlight(t *testing.T) {
	t.Parallel()
	ledger, recipient := buildChain(t, 1), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{MaxInFlight: 1}, nil)
	wallet := client.NewWallet(GenerateKey())
	wallet.nonces.setReportedNonce(0)
	refuseEqualPayments(t, wallet.nonces, recipient)
	result, err := wallet.Send(t.Context(), recipient, 3, SubmitOptions{Timeout: time.Hour})
	expectNoError(t, err)
	expectResult(t, result, StatusFinal, "")
	expectReceivedAmount(t, ledger, recipient, 3)
}

func TestPaymentsAtMaxInFlightDoNotExcludeTheirGapFillers(t *testing.T) {
	t.Parallel()
	ledger, recipient := buildChain(t, 1), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{MaxInFlight: 1}, &faultyBackend{Chain: ledger, submit: func(context.Context, *api.SubmitRequest, func([]api.Result)) {}})
	wallet := client.NewWallet(GenerateKey())
	wallet.nonces.setReportedNonce(0)
	refused, err := wallet.Sign(t.Context(), recipient, 7)
	expectNoError(t, err)
	waiting, err := wallet.Sign(t.Context(), recipient, 7)
	expectNoError(t, err)
	go wallet.Submit(t.Context(), waiting, SubmitOptions{Timeout: time.Hour})
	testutil.WaitUntil(t, 5*time.Minute, "the payment is in flight", func() bool { return client.GetStats().InFlightCount == 1 })
	expectResult(t, wallet.Submit(t.Context(), refused, SubmitOptions{}), StatusRefused, ReasonOverloaded)
	// This equal payment skips the refused nonce.
	_, err = wallet.Sign(t.Context(), recipient, 7)
	expectNoError(t, err)
	testutil.WaitUntil(t, 2*time.Minute, "the filler is in flight", func() bool { return client.GetStats().InFlightCount == 2 })
	expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 0, 1), SubmitOptions{}), StatusRefused, ReasonOverloaded)
}

func TestNonceOfAFailedSignatureGetsAFiller(t *testing.T) {
	t.Parallel()
	for _, hasLaterPayment := range []bool{false, true} {
		nonces, failed, waiting := newNonceAllocator(), Transfer{Amount: 5}, Transfer{Amount: 6}
		nonces.assignNonce(&failed)
		nonces.assignNonce(&waiting)
		nonces.cancelReservation(&failed)
		expected := []Transfer{buildFiller(failed.Sender, failed.Nonce)}
		if hasLaterPayment {
			nonces.assignNonce(&Transfer{Amount: 7})
			expected = nil
		}
		if fillers := nonces.takeUnsignedNonces(&waiting); !slices.Equal(fillers, expected) {
			t.Errorf("with hasLaterPayment %t, the fillers are %+v, expected %+v", hasLaterPayment, fillers, expected)
		}
	}
}

func TestFailedSignaturesDoNotCountTowardTheSkipLimit(t *testing.T) {
	t.Parallel()
	nonces, failed := newNonceAllocator(), make([]Transfer, 2*maxSkippedCount)
	for index := range failed {
		nonces.assignNonce(&failed[index])
	}
	for index := range failed {
		nonces.cancelReservation(&failed[index])
	}
	if _, isAtLimit := nonces.skipNoncesAtLimit(); isAtLimit {
		t.Errorf("%d failed signatures reach the limit of skipped nonces", len(failed))
	}
}

func TestKnownIssueWalletResendsExhaustMaxInFlight(t *testing.T) {
	t.Parallel()
	ledger, recipient := buildChain(t, 1), GenerateKey().GetPublicKey()
	client, _ := startClient(t, ledger, Config{MaxInFlight: 1}, &faultyBackend{Chain: ledger, submit: func(context.Context, *api.SubmitRequest, func([]api.Result)) {}})
	wallet := client.NewWallet(GenerateKey())
	wallet.nonces.setReportedNonce(0)
	abandoned, err := wallet.Sign(t.Context(), recipient, 7)
	expectNoError(t, err)
	next, err := wallet.Sign(t.Context(), recipient, 8)
	expectNoError(t, err)
	wallet.nonces.recordResult(&Result{Status: StatusUnknown, Reason: ReasonTimeout, Transfer: abandoned})
	testutil.ExpectFailure(t, "the resends of a wallet count toward MaxInFlight", func() error {
		if result := wallet.Submit(t.Context(), next, SubmitOptions{}); result.Reason == ReasonOverloaded {
			return errors.New("the caller's only open payment is refused as overloaded")
		}
		return nil
	})
}
