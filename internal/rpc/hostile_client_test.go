package rpc_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type overloadedBackend struct{ *rpctest.Chain }

func (overloadedBackend) Submit(_ context.Context, _ *api.SubmitRequest, deliver func([]api.Result)) {
	deliver([]api.Result{{Status: api.StatusRefused, Reason: api.ReasonOverloaded}})
}

func TestRefusedGrantIsNotDisclosed(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	ledger.AdvanceTime(0)
	server := ledger.StartServer(t, rpc.Config{
		Backend: overloadedBackend{ledger}, Faucet: &rpc.FaucetConfig{Key: keys.Generate(), Amount: 1000, GrantsPerHour: 1},
	})
	for range 2 {
		response := postJSON(t, server, "RequestFunds", fmt.Sprintf(`{"address":"%s"}`, keys.Generate().GetPublicKey()))
		expectContains(t, response, "unavailable", "overloaded")
		if strings.Contains(response, "signature") {
			t.Fatalf("the response has the signed grant: %s", response)
		}
	}
}

func TestUnreadSmallResponsesCountAsOpenCalls(t *testing.T) {
	const maxCalls = 16
	server := rpctest.NewChain(t, "test").StartServer(t, rpc.Config{Limits: rpc.Limits{MaxCalls: maxCalls, IOTimeout: time.Hour}})
	httpClient := newHTTP2Client(t)
	httpClient.Transport.(*http.Transport).HTTP2.MaxReceiveBufferPerStream = 1
	sendRequest := func() (statusCode int, err error) {
		response, err := httpClient.Post(server.URL+rpc.PathPrefix+"GetStatus", "application/json", strings.NewReader("{}"))
		if err != nil {
			return 0, err
		}
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.StatusCode, nil
	}
	for _, expectedCode := range []int{http.StatusOK, http.StatusTooManyRequests} {
		for range maxCalls {
			if statusCode, err := sendRequest(); statusCode != expectedCode {
				t.Fatalf("status is %d with error %v, expected %d", statusCode, err, expectedCode)
			}
		}
	}
	if statusCode, err := sendRequest(); err == nil {
		t.Errorf("status is %d, expected a closed connection at the limit of unread refusals", statusCode)
	}
	waitForStats(t, server, "the calls are released", func(s rpc.Stats) bool { return s.OpenCalls.Usage == 0 })
}

// Outside a bubble, a stopped timer can stay in its processor's heap and retain the connection too.
func TestConnectionThatClosesWithAnOpenCallIsFreed(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		handler, err := rpc.NewHandler(rpc.Config{Backend: ledger, Network: ledger.Network})
		testutil.RequireNoError(t, err)
		server, listener := handler.NewServer(handler, nil), make(testutil.PipeListener)
		defer server.Close()
		go func() { _ = server.Serve(listener) }()
		clientEnd, serverEnd := net.Pipe()
		accepted := &addressedConnection{serverEnd, new(net.TCPAddr)}
		reference := weak.Make(accepted)
		listener <- accepted
		go func() { _, _ = io.Copy(io.Discard, clientEnd) }()
		_, err = clientEnd.Write(buildUnreadRequests(1, ""))
		testutil.RequireNoError(t, err)
		synctest.Wait()
		if count := handler.GetStats().OpenCalls.Usage; count != 1 {
			t.Fatalf("%d calls are open, expected 1", count)
		}
		testutil.RequireNoError(t, clientEnd.Close())
		// A sync.Pool keeps its content through one collection.
		for range 3 {
			time.Sleep(time.Second)
			runtime.GC()
		}
		if reference.Value() != nil {
			t.Error("the closed connection is still reachable")
		}
	})
}

// lockedBackend has a faucet account that a transfer created.
type lockedBackend struct{ *rpctest.Chain }

func (lockedBackend) GetAccount(context.Context, chain.PublicKey) (api.Account, error) {
	return api.Account{Exists: true, Balance: 1500, LockedBalance: 1000}, nil
}

func TestFaucetDoesNotGrantItsLockedBalance(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	ledger.AdvanceTime(0)
	server := ledger.StartServer(t, rpc.Config{
		Backend: lockedBackend{ledger}, Faucet: &rpc.FaucetConfig{Key: keys.Generate(), Amount: 1000, GrantsPerHour: 1},
	})
	response := postJSON(t, server, "RequestFunds", fmt.Sprintf(`{"address":"%s"}`, keys.Generate().GetPublicKey()))
	expectContains(t, response, "resource_exhausted", "spendable balance 500")
}

// slowRecorder accepts 1 Mbit/s.
type slowRecorder struct{ *httptest.ResponseRecorder }

func (r slowRecorder) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 8 * time.Microsecond)
	return r.ResponseRecorder.Write(data)
}

func TestSteadyReaderOutlastsTheWriteTimeout(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.Order(ledger.SignTransfer(0, 0, 1))
		handler, err := rpc.NewHandler(rpc.Config{Backend: largeBackend{ledger}, Network: ledger.Network})
		testutil.RequireNoError(t, err)
		defer handler.Close()
		request := httptest.NewRequest(http.MethodPost, rpc.PathPrefix+"ReadBlocks", strings.NewReader("{}"))
		request.Header.Set("Content-Type", "application/json")
		start := time.Now()
		handler.ServeHTTP(slowRecorder{httptest.NewRecorder()}, request)
		duration, droppedCount := time.Since(start), handler.GetStats().SlowClientsDropped
		if duration < 2*rpc.GetDefaultLimits().IOTimeout || droppedCount != 0 {
			t.Errorf("the response took %s and %d clients were dropped, expected over two timeouts and none", duration, droppedCount)
		}
	})
}

func TestShutdownEndsOpenCallsAsUnavailable(t *testing.T) {
	server := rpctest.NewChain(t, "test").StartServer(t, rpc.Config{})
	const body = `{"range":{"from_height":99},"wait_ms":300000}`
	connection := sendRawRequest(t, server, "ReadBlocks", body, len(body))
	waitForStats(t, server, "the call is open", func(s rpc.Stats) bool { return s.OpenCalls.Usage == 1 })
	server.Handler.Close()
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	testutil.RequireNoError(t, err)
	expectContains(t, statusLine, "503")
}

func TestFaucetBelowTheCurrentMinimumBalanceStartsAndRefuses(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server := ledger.StartServer(t, rpc.Config{Faucet: &rpc.FaucetConfig{Key: keys.Generate(), Amount: 100, GrantsPerHour: 1}})
	request := fmt.Sprintf(`{"address":"%s"}`, keys.Generate().GetPublicKey())
	expectContains(t, postJSON(t, server, "RequestFunds", request), "failed_precondition", "creating an account takes 1000")
}
