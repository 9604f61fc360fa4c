package rpc_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// sendRawRequest sends an HTTP/1.1 request that declares contentLength bytes, and reads nothing.
func sendRawRequest(t *testing.T, server *rpctest.Server, method, body string, contentLength int) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	writeRawRequest(connection, method, body, contentLength)
	return connection
}

func writeRawRequest(connection net.Conn, method, body string, contentLength int) {
	fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\n", rpc.PathPrefix+method)
	fmt.Fprintf(connection, "Content-Length: %d\r\n\r\n%s", contentLength, body)
}

// servePartialSubmission sends one of contentLength body bytes, and reads until the server closes the connection.
// It needs a synctest bubble, because ioTimeout also limits the write of the response.
func servePartialSubmission(t *testing.T, ledger *rpctest.Chain, ioTimeout time.Duration, contentLength int) (*rpc.Handler, string) {
	t.Helper()
	handler, err := rpc.NewHandler(rpc.Config{Backend: ledger, Network: ledger.Network, Limits: rpc.Limits{IOTimeout: ioTimeout}})
	testutil.RequireNoError(t, err)
	server, listener := handler.NewServer(handler, nil), make(testutil.PipeListener)
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	clientEnd, serverEnd := net.Pipe()
	listener <- serverEnd
	testutil.RequireNoError(t, clientEnd.SetDeadline(time.Now().Add(time.Minute)))
	writeRawRequest(clientEnd, "Submit", "{", contentLength)
	response, err := io.ReadAll(clientEnd)
	testutil.RequireNoError(t, err)
	return handler, string(response)
}

func waitForStats(t *testing.T, server *rpctest.Server, description string, condition func(rpc.Stats) bool) {
	t.Helper()
	testutil.WaitUntil(t, time.Minute, description, func() bool { return condition(server.Handler.GetStats()) })
}

func TestIdleConnectionsAreEvictedAndStreamsSurvive(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server := ledger.StartServer(t, rpc.Config{Limits: rpc.Limits{MaxConnections: 16}})
	stream := newGRPCClient(t, server).SubmitStream(t.Context())
	submitTransfer := func(paymentID uint64) {
		signed := ledger.SignTransfer(0, paymentID, 1)
		testutil.RequireNoError(t, stream.Send(&bulrushv1.SubmitStreamRequest{Transfers: signed.Append(nil)}))
		_, err := stream.Receive()
		testutil.RequireNoError(t, err)
	}
	submitTransfer(0)
	for range 40 {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		testutil.RequireNoError(t, err)
		defer connection.Close()
	}
	waitForStats(t, server, "25 connections are evicted", func(s rpc.Stats) bool { return s.Connections.EvictedCount == 25 })
	expectContains(t, postJSON(t, server, "GetStatus", "{}"), `"state"`)
	submitTransfer(1)
}

func TestWaitingReadsDoNotLockOutPayments(t *testing.T) {
	const maxCalls = 16
	ledger := rpctest.NewChain(t, "test")
	server := ledger.StartServer(t, rpc.Config{Limits: rpc.Limits{MaxCalls: maxCalls}})
	service, readErrors := newGRPCClient(t, server), make(chan error, maxCalls)
	for range maxCalls {
		go func() {
			request := &bulrushv1.ReadBlocksRequest{Range: &bulrushv1.BlockRange{FromHeight: 99}, WaitMs: 300_000}
			_, err := service.ReadBlocks(t.Context(), connect.NewRequest(request))
			readErrors <- err
		}()
	}
	waitForStats(t, server, "all calls are open", func(s rpc.Stats) bool { return s.OpenCalls.Usage == maxCalls })
	expectContains(t, postJSON(t, server, "ReadBlocks", "{}"), "limit of 16 open calls")
	submission := `{"transfers":[` + formatTransfer(ledger.SignTransfer(0, 0, 5)) + `]}`
	expectContains(t, postJSON(t, server, "Submit", submission), `"outcome":"applied"`)
	testutil.CheckErrorContains(t, <-readErrors, "resource_exhausted", "ended this call")
}

// largeBackend returns large responses at once. Reading them costs nothing but encoding.
type largeBackend struct{ *rpctest.Chain }

func (largeBackend) ReadBlock(context.Context, chain.Height, chain.Percent, bool) (*api.Block, error) {
	entry := api.Entry{Outcome: transfer.Applied, Transfer: new(transfer.Transfer)}
	return &api.Block{Entries: slices.Repeat([]api.Entry{entry}, 20_000)}, nil
}

func (largeBackend) Submit(_ context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
	result := api.Result{Status: api.StatusFinal, Inclusion: api.Inclusion{Path: make([]chain.Hash, 64)}}
	deliver(slices.Repeat([]api.Result{result}, len(request.Transfers)))
}

func TestUnreadResponsesAreChargedAndBounded(t *testing.T) {
	ledger, scheduler := rpctest.NewChain(t, "test"), quota.NewScheduler(100, 8)
	ledger.Order(ledger.SignTransfer(0, 0, 1))
	server := ledger.StartServer(t, rpc.Config{
		Backend: largeBackend{ledger}, Scheduler: scheduler, Limits: rpc.Limits{IOTimeout: time.Hour},
	})
	const readerCount, responseBytes = 5, 8 << 20
	for range readerCount {
		sendRawRequest(t, server, "ReadBlocks", "{}", 2)
	}
	waitForStats(t, server, "the responses beyond the limit are dropped", func(s rpc.Stats) bool {
		return s.Calls == readerCount && s.OpenCalls.Usage <= 2 && s.ResponseBytes.Usage >= responseBytes
	})
	if chargedTime := scheduler.GetStats(quota.ClassBulk).ChargedTime; chargedTime < 50*time.Millisecond {
		t.Errorf("encoding 40 MB of JSON was charged %s", chargedTime)
	}
}

// resettingClient resets a stream when its context ends. The HTTP/2 transport does not notice a cancellation while it waits
// for flow control or request data, and CloseResponse can miss a response that arrives at that moment.
type resettingClient struct{ *http.Client }

func (c resettingClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Client.Do(request)
	if err == nil {
		body := response.Body
		context.AfterFunc(request.Context(), func() { _ = body.Close() })
	}
	return response, err
}

func TestUnreadSubmissionResultsAreBounded(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	server := ledger.StartServer(t, rpc.Config{
		Backend: largeBackend{ledger}, Scheduler: quota.NewScheduler(100, 1), Limits: rpc.Limits{IOTimeout: time.Hour},
	})
	ctx, cancel := context.WithCancel(t.Context())
	const streamCount = 16
	for range streamCount {
		stream := bulrushv1connect.NewBulrushServiceClient(resettingClient{newHTTP2Client(t)}, server.URL, connect.WithGRPC()).SubmitStream(ctx)
		context.AfterFunc(ctx, func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
		go func() {
			message := &bulrushv1.SubmitStreamRequest{Transfers: packCopies(api.MaxSubmitCount)}
			for stream.Send(message) == nil {
				message.FirstTag += api.MaxSubmitCount
			}
		}()
	}
	waitForStats(t, server, "streams are ended", func(s rpc.Stats) bool {
		return s.ResponseBytes.RefusedCount > 0 && s.Calls == streamCount && s.OpenCalls.Usage < streamCount
	})
	cancel()
	waitForStats(t, server, "everything is released", func(s rpc.Stats) bool {
		return s.OpenCalls.Usage+s.RequestBytes.Usage+s.ResponseBytes.Usage+s.QueuedResults == 0
	})
}

// countingListener counts the writes of at least 1,000 bytes to its connections.
type countingListener struct {
	net.Listener
	writeCount *atomic.Int64
}

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return countingConnection{accepted, l.writeCount}, err
}

func (c countingConnection) Write(data []byte) (int, error) {
	if len(data) >= 1000 {
		c.writeCount.Add(1)
	}
	return c.Conn.Write(data)
}

func TestResultMessageIsOneWrite(t *testing.T) {
	ledger, writeCount := rpctest.NewChain(t, "test"), new(atomic.Int64)
	handler, err := rpc.NewHandler(rpc.Config{Backend: largeBackend{ledger}, Network: ledger.Network})
	testutil.RequireNoError(t, err)
	server := &rpctest.Server{Server: httptest.NewUnstartedServer(handler), Handler: handler}
	server.Config, server.Listener = handler.NewServer(handler, nil), countingListener{server.Listener, writeCount}
	server.Start()
	defer server.Stop()
	stream := newGRPCClient(t, server).SubmitStream(t.Context())
	// The results have 25 KB, like a summit proof of 300 validators.
	testutil.RequireNoError(t, stream.Send(&bulrushv1.SubmitStreamRequest{Transfers: packCopies(12)}))
	if _, err := stream.Receive(); err != nil || writeCount.Load() != 1 {
		t.Errorf("message took %d writes with error %v, expected 1", writeCount.Load(), err)
	}
}

func TestBadBodiesGetShortErrors(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	for contentLength, expectedText := range map[int]string{100: "did not arrive within 1s", 13 << 20: "HTTP/1.1 413"} {
		testutil.RunInBubble(t, func(t *testing.T) {
			_, response := servePartialSubmission(t, ledger, time.Second, contentLength)
			expectContains(t, response, "resource_exhausted", expectedText)
		})
	}
	response := postJSON(t, ledger.StartServer(t, rpc.Config{}), "Submit", `{"`+strings.Repeat("<", 1<<20)+`":1}`)
	if len(response) > 4096 || !strings.Contains(response, "unknown field") {
		t.Errorf("error has %d bytes: %.200s", len(response), response)
	}
}

func TestHealthAndReflection(t *testing.T) {
	var isReady atomic.Bool
	server := rpctest.NewChain(t, "test").StartServer(t, rpc.Config{
		Scheduler: quota.NewScheduler(50, 1), IsReady: func(context.Context) bool { return isReady.Load() },
	})
	httpClient := newHTTP2Client(t)
	health := grpchealth.NewClient(httpClient, server.URL, connect.WithGRPC())
	for _, expectedStatus := range []grpchealth.Status{grpchealth.StatusNotServing, grpchealth.StatusServing} {
		response, err := health.Check(t.Context(), new(grpchealth.CheckRequest))
		if err != nil || response.Status != expectedStatus {
			t.Errorf("response is %v with error %v, expected %v", response, err, expectedStatus)
		}
		isReady.Store(true)
	}
	_, err := health.Check(t.Context(), &grpchealth.CheckRequest{Service: "absent"})
	testutil.CheckErrorContains(t, err, "not_found", "absent")

	stream := grpcreflect.NewClient(httpClient, server.URL, connect.WithGRPC()).NewStream(t.Context())
	names, err := stream.ListServices()
	if err != nil || !slices.Contains(names, bulrushv1connect.BulrushServiceName) {
		t.Errorf("services are %v with error %v", names, err)
	}
	files, err := stream.FileContainingSymbol("bulrush.v1.SubmitRequest")
	if err != nil || len(files) == 0 {
		t.Errorf("reflection returned %d files and error %v", len(files), err)
	}
	_, err = stream.Close()
	testutil.RequireNoError(t, err)
}

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReadFrameSize: 64 << 10}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}
