package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// largeBlockBackend orders each transfer in a block of 21, and counts the reads of payloads.
type largeBlockBackend struct {
	*rpctest.Chain
	payloadReadCount atomic.Int64
	// With echoesPrefix, the result of a submission has the prefix of the submitted signature. Look-ups stay honest.
	echoesPrefix atomic.Bool
}

func (b *largeBlockBackend) Submit(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	for index, signed := range request.Transfers {
		var transfers []transfer.Transfer
		for range 20 {
			key := GenerateKey()
			other := Transfer{Sender: key.GetPublicKey(), Recipient: key.GetPublicKey(), Amount: signed.Amount}
			other.Sign(b.Network.ChainID, key)
			transfers = append(transfers, transfer.Transfer(other))
		}
		b.Order(append(transfers, signed)...)
		result, _ := b.LookupTransfer(ctx, signed.ComputeID(b.Network.ChainID), DefaultThreshold, true)
		if result.RequestIndex = index; b.echoesPrefix.Load() {
			result.SignaturePrefix = signed.GetSignaturePrefix()
		}
		deliver([]api.Result{result})
	}
}

func (b *largeBlockBackend) ReadPayload(ctx context.Context, height Height, threshold Percent) ([]byte, error) {
	b.payloadReadCount.Add(1)
	return b.Chain.ReadPayload(ctx, height, threshold)
}

func startLargeBlockClient(t *testing.T, nodeCount int) (*Client, *largeBlockBackend) {
	backend := &largeBlockBackend{Chain: rpctest.NewChain(t, "test")}
	client, _ := startClient(t, backend.Chain, Config{}, []api.Backend{backend, backend, backend}[:nodeCount]...)
	client.stragglerTimeout, client.hedgeDelayOverride = time.Hour, time.Hour
	postponeHedges(client)
	return client, backend
}

func sendEqualPayment(t *testing.T, wallet *Wallet) Result {
	t.Helper()
	result, err := wallet.Send(t.Context(), wallet.key.GetPublicKey(), 5, SubmitOptions{})
	expectNoError(t, err)
	return result
}

func TestPaymentsOfOneBlockShareItsPayload(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		client, backend := startLargeBlockClient(t, nodeCount)
		var wallets []*Wallet
		var payments []transfer.Transfer
		for range 21 {
			wallet := client.NewWallet(GenerateKey())
			signed, err := wallet.Sign(t.Context(), wallet.key.GetPublicKey(), 5)
			expectNoError(t, err)
			wallets, payments = append(wallets, wallet), append(payments, transfer.Transfer(signed))
		}
		backend.Order(payments...)
		for index, wallet := range wallets[:5] {
			expectResult(t, wallet.Submit(t.Context(), Transfer(payments[index]), SubmitOptions{}), StatusFinal, "")
		}
		if readCount := backend.payloadReadCount.Load(); readCount != 1 {
			t.Errorf("%d nodes served %d payloads, expected 1", nodeCount, readCount)
		}
	}
}

func TestEchoedPrefixDecidesNoFirstPaymentOrRetry(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 3; nodeCount++ {
		client, backend := startLargeBlockClient(t, nodeCount)
		wallet := client.NewWallet(GenerateKey())
		expectResult(t, sendEqualPayment(t, client.NewWallet(wallet.key)), StatusFinal, "")
		backend.echoesPrefix.Store(true)
		wallet.nonces.setReportedNonce(0)
		result := sendEqualPayment(t, wallet)
		expectResult(t, result, StatusRefused, ReasonStaleNonce)
		expectResult(t, sendEqualPayment(t, wallet), StatusFinal, "")
		expectResult(t, wallet.Submit(t.Context(), result.Transfer, SubmitOptions{}), StatusRefused, ReasonStaleNonce)
	}
}

// payAfterAnotherWallet returns the result of a wallet's second payment, whose id another wallet has used.
func payAfterAnotherWallet(t *testing.T, nodeCount int, echoesPrefix bool) Result {
	client, backend := startLargeBlockClient(t, nodeCount)
	wallet := client.NewWallet(GenerateKey())
	expectResult(t, sendEqualPayment(t, wallet), StatusFinal, "")
	expectResult(t, sendEqualPayment(t, client.NewWallet(wallet.key)), StatusFinal, "")
	for index := range client.payloads.slots {
		client.payloads.slots[index].Store(nil) // Two programs share no cache.
	}
	backend.echoesPrefix.Store(echoesPrefix)
	return sendEqualPayment(t, wallet)
}

func TestHonestNodeRevealsASecondWalletInALargeBlock(t *testing.T) {
	t.Parallel()
	expectResult(t, payAfterAnotherWallet(t, 1, false), StatusRefused, ReasonStaleNonce)
}

func TestAnotherNodeRevealsASecondWalletInALargeBlock(t *testing.T) {
	t.Parallel()
	for nodeCount := 2; nodeCount <= 3; nodeCount++ {
		expectResult(t, payAfterAnotherWallet(t, nodeCount, true), StatusRefused, ReasonStaleNonce)
	}
}

func TestLyingNodeCannotHideASecondWalletInALargeBlock(t *testing.T) {
	t.Parallel()
	expectResult(t, payAfterAnotherWallet(t, 1, true), StatusRefused, ReasonStaleNonce)
}

type falsePrefixBackend struct {
	*largeBlockBackend
	prefix uint64
}

func (b falsePrefixBackend) LookupTransfer(ctx context.Context, id Hash, threshold Percent, withInclusion bool) (api.Result, error) {
	result, err := b.Chain.LookupTransfer(ctx, id, threshold, withInclusion)
	result.SignaturePrefix = b.prefix
	return result, err
}

func TestColludingNodesCannotConfirmAFalsePrefix(t *testing.T) {
	t.Parallel()
	client, backend := startLargeBlockClient(t, 1)
	key := GenerateKey()
	second := sendEqualPayment(t, client.NewWallet(key)).Transfer
	second.SignRandomized(backend.Network.ChainID, key)
	backend.echoesPrefix.Store(true)
	hostile := falsePrefixBackend{backend, (*transfer.Transfer)(&second).GetSignaturePrefix()}
	client, _ = startClient(t, backend.Chain, Config{}, hostile, hostile, hostile)
	client.stragglerTimeout = time.Hour
	expectResult(t, client.NewWallet(key).Submit(t.Context(), second, SubmitOptions{}), StatusRefused, ReasonStaleNonce)
}
