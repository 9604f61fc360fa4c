package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

func TestSecondFaucetIsCalledOnlyAfterAnErrorThatExcludesAGrant(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	for failure, expectedCallCount := range map[error]int64{
		context.Canceled:       1,
		errors.New("internal"): 1,
		connect.NewError(connect.CodeUnavailable, errors.New("the node is shutting down")): 1,
		&api.UnavailableError{Reason: api.ReasonNoQuorum}:                                  2,
		api.ErrUnsupported: 2,
	} {
		var callCount atomic.Int64
		var urls []string
		for range 2 {
			urls = append(urls, startMockServer(t, ledger, bulrushv1connect.BulrushServiceRequestFundsProcedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				callCount.Add(1)
				_ = connect.NewErrorWriter().Write(writer, request, convert.EncodeError(failure))
			})))
		}
		client, _ := startClient(t, ledger, Config{Nodes: urls})
		_, result, err := client.RequestFunds(t.Context(), GenerateKey().GetPublicKey())
		if callCount.Load() != expectedCallCount || (result.Status == StatusUnknown) != (expectedCallCount == 1) {
			t.Errorf("after %q the result is %+v with error %v and %d calls, expected %d", failure, result, err, callCount.Load(), expectedCallCount)
		}
	}
}

func TestNoSecondFaucetIsCalledAfterABrokenConnection(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	var callCount atomic.Int64
	var urls []string
	for range 2 {
		urls = append(urls, startMockServer(t, ledger, bulrushv1connect.BulrushServiceRequestFundsProcedure, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			callCount.Add(1)
			panic(http.ErrAbortHandler)
		})))
	}
	client, _ := startClient(t, ledger, Config{Nodes: urls})
	if _, result, err := client.RequestFunds(t.Context(), GenerateKey().GetPublicKey()); result.Status != StatusUnknown || callCount.Load() != 1 {
		t.Errorf("the result is %+v with error %v after %d calls, expected unknown after 1", result, err, callCount.Load())
	}
}

func TestFaucetSkipsAReplayAndARefusal(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	earlier := ledger.SignTransfer(0, 0, 1)
	replayed, err := ledger.LookupTransfer(t.Context(), earlier.ComputeID(ledger.Network.ChainID), DefaultThreshold, true)
	expectNoError(t, err)
	for _, result := range []*api.Result{&replayed, {Status: api.StatusRefused, Reason: api.ReasonNoQuorum}} {
		encoded, err := proto.Marshal(&bulrushv1.RequestFundsResponse{Transfer: convert.EncodeTransfer(&earlier), Result: convert.EncodeResult(result)})
		expectNoError(t, err)
		var wasCalled atomic.Bool
		url := startMockServer(t, ledger, bulrushv1connect.BulrushServiceRequestFundsProcedure, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			wasCalled.Store(true)
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(encoded)
		}))
		faucet := startServer(t, ledger, rpc.Config{Faucet: &rpc.FaucetConfig{Key: rpctest.DeriveKey("faucet", 0), Amount: 5000, GrantsPerHour: 1}})
		client, _ := startClient(t, ledger, Config{Nodes: []string{url, faucet.URL}})
		findNode(client, 1).pauseRequests(time.Hour)
		if amount, result, err := client.RequestFunds(t.Context(), earlier.Recipient); amount != 5000 || result.Outcome != Applied || !wasCalled.Load() {
			t.Errorf("amount is %d, result is %+v and error is %v, expected the grant of the second faucet", amount, result, err)
		}
	}
}

func TestRequestFundsFindsTheFaucet(t *testing.T) {
	t.Parallel()
	ledger, recipient := buildChain(t, 1), GenerateKey().GetPublicKey()
	client, servers := startClient(t, ledger, Config{}, nil)
	if _, _, err := client.RequestFunds(t.Context(), recipient); !errors.Is(err, ErrUnsupported) {
		t.Fatalf("error is %v, expected ErrUnsupported", err)
	}
	faucet := startServer(t, ledger, rpc.Config{Faucet: &rpc.FaucetConfig{Key: rpctest.DeriveKey("faucet", 0), Amount: 5000, GrantsPerHour: 10}})
	client, _ = startClient(t, ledger, Config{Nodes: []string{servers[0].URL, faucet.URL}})
	amount, result, err := client.RequestFunds(t.Context(), recipient)
	if err != nil || amount != 5000 || result.Outcome != Applied {
		t.Fatalf("amount is %d, result is %+v, error is %v", amount, result, err)
	}
}

func TestFaucetResendsATransferThatItsNodeRedirects(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	var seenSignatures sync.Map
	lagging := &faultyBackend{Chain: ledger, submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
		if _, isResent := seenSignatures.LoadOrStore(request.Transfers[0].Signature, true); isResent {
			ledger.Submit(ctx, request, deliver)
		} else {
			refuseAll(ReasonOverloaded)(ctx, request, deliver)
		}
	}}
	faucet := startServer(t, ledger, rpc.Config{Backend: lagging, Faucet: &rpc.FaucetConfig{Key: rpctest.DeriveKey("faucet", 0), Amount: 5000, GrantsPerHour: 1}})
	client, _ := startClient(t, ledger, Config{Nodes: []string{faucet.URL}})
	if _, result, err := client.RequestFunds(t.Context(), GenerateKey().GetPublicKey()); err != nil || result.Outcome != Applied {
		t.Errorf("the result is %+v with error %v, expected applied", result, err)
	}
}
