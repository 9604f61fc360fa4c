package client

import (
	"testing"
	"time"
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
