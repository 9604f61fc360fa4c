package client

import (
	"context"
	"crypto"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// slowFailingSigner fails each call after a minute.
type slowFailingSigner struct {
	crypto.Signer
	callCount atomic.Int64
}

func (s *slowFailingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	s.callCount.Add(1)
	time.Sleep(time.Minute)
	return nil, errors.New("signer timeout")
}

// blockingHTTPClient blocks each request until its context ends.
type blockingHTTPClient struct{}

func (blockingHTTPClient) Do(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, errors.Join(request.Context().Err(), request.Body.Close())
}

func TestSlowFillerSignatureDelaysNoResult(t *testing.T) {
	network, key := parseNetwork(t, rpctest.NewChain(t, "test")), GenerateKey()
	for _, contextTimeout := range []time.Duration{2 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Hour) // Every goroutine of the bubble must end.
			client, err := New(Config{Network: network, Nodes: []string{"http://127.0.0.1:1"}, SkipProofs: true})
			expectNoError(t, err)
			defer client.Close()
			service := bulrushv1connect.NewBulrushServiceClient(blockingHTTPClient{}, client.nodes.nodes[0].url)
			client.nodes.nodes[0].getService = func() bulrushv1connect.BulrushServiceClient { return service }
			signer := &slowFailingSigner{Signer: key}
			wallet, payments := client.NewWallet(signer), slices.Repeat([]Transfer{{Sender: key.GetPublicKey(), Amount: 5}}, 3)
			for index := range payments {
				wallet.nonces.assignNonce(&payments[index])
			}
			wallet.nonces.cancelReservation(&payments[0])
			wallet.nonces.cancelReservation(&payments[1])
			ctx, cancel := context.WithTimeout(t.Context(), contextTimeout)
			defer cancel()
			start, options := time.Now(), SubmitOptions{Timeout: 3 * time.Second}
			wallet.waitForResult(ctx, payments[2], options)
			if duration, expected := time.Since(start), min(contextTimeout, options.Timeout); duration != expected {
				t.Errorf("the result took %s, expected %s", duration, expected)
			}
			if wallet.nonces.assignNonce(&payments[0]); payments[0].Nonce != 0 {
				t.Errorf("the repeated payment has nonce %d, expected 0", payments[0].Nonce)
			}
			time.Sleep(time.Hour)
			if callCount := signer.callCount.Load(); callCount != 1 {
				t.Errorf("the signer had %d calls, expected 1", callCount)
			}
		})
	}
}

func TestFillerIsDiscardedIfAPaymentTookItsNonce(t *testing.T) {
	t.Parallel()
	nonces, payments := newNonceAllocator(), make([]Transfer, 3)
	for index := range payments {
		nonces.assignNonce(&payments[index])
	}
	nonces.cancelReservation(&payments[0])
	nonces.cancelReservation(&payments[1])
	nonces.releaseUnsignedNonces(nonces.takeUnsignedNonces(&payments[2]))
	fillers := nonces.takeUnsignedNonces(&payments[2])
	if duplicates := nonces.takeUnsignedNonces(&payments[2]); len(fillers) != 2 || len(duplicates) != 0 {
		t.Fatalf("two calls returned %d and %d fillers, expected 2 and 0", len(fillers), len(duplicates))
	}
	nonces.assignNonce(&payments[0])
	nonces.releaseUnsignedNonces(fillers)
	if reserved := nonces.reserveFillers(fillers); !slices.Equal(reserved, fillers[1:]) {
		t.Errorf("the reserved fillers are %+v, expected only that of nonce 1", reserved)
	}
}
