package rpc_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// startPipeServer serves config with the budget of a validator with one processor. Its dial function returns plaintext connections.
func startPipeServer(t *testing.T, config rpc.Config, certificates []tls.Certificate) (dialFrom func(host byte) net.Conn) {
	config.Scheduler = quota.NewScheduler(50, 1)
	handler, err := rpc.NewHandler(config)
	testutil.RequireNoError(t, err)
	var tlsConfig *tls.Config
	if certificates != nil {
		tlsConfig = &tls.Config{Certificates: certificates, SessionTicketsDisabled: true}
	}
	server, listener := handler.NewServer(handler, tlsConfig), make(testutil.PipeListener)
	t.Cleanup(func() { _ = server.Close() })
	go func() { _ = server.Serve(quota.Listener{Listener: listener, TLSConfig: tlsConfig}) }()
	return func(host byte) net.Conn {
		connection := dialTLSFrom(listener, host)
		t.Cleanup(func() { _ = connection.NetConn().Close() })
		if tlsConfig == nil {
			return connection.NetConn()
		}
		return connection
	}
}

func getTestCertificates() []tls.Certificate {
	source := httptest.NewTLSServer(nil)
	source.Close()
	return source.TLS.Certificates
}

func TestFloodsArePacedAndAnotherAddressIsServed(t *testing.T) {
	const frameReset, frameUnknown, hostCount, unitsPerHost = 3, 0x55, 4, 10_000
	ledger := rpctest.NewChain(t, "test")
	for name, appendUnit := range map[string]func(data []byte, streamID uint32) []byte{
		"pings":          func(data []byte, _ uint32) []byte { return appendFrame(data, framePing, 0, 0, "12345678") },
		"unknown frames": func(data []byte, _ uint32) []byte { return appendFrame(data, frameUnknown, 0, 0, "x") },
		"canceled invalid requests": func(data []byte, streamID uint32) []byte {
			return appendFrame(appendFrame(data, frameHeaders, 5, streamID, "\x82"), frameReset, 0, streamID, "\x00\x00\x00\x08")
		},
	} {
		for _, certificates := range [][]tls.Certificate{nil, getTestCertificates()} {
			t.Run(fmt.Sprintf("%s/TLS=%t", name, certificates != nil), func(t *testing.T) {
				testutil.RunInBubble(t, func(t *testing.T) {
					dialFrom := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network}, certificates)
					data := buildUnreadRequests(0, "")
					for index := range uint32(unitsPerHost) {
						data = appendUnit(data, 1+2*index)
					}
					var finishedCount atomic.Int64
					for host := range byte(hostCount) {
						connection := dialFrom(2 + host)
						go func() {
							defer finishedCount.Add(1)
							_, _ = connection.Write(data[:1]) // It completes the handshake, whose mutex a bubble cannot wait for.
							go func() { _, _ = io.Copy(io.Discard, connection) }()
							_, _ = connection.Write(data[1:])
						}()
					}
					time.Sleep(time.Second)
					start, connection := time.Now(), dialFrom(1)
					_, err := io.WriteString(connection, "POST "+rpc.PathPrefix+
						"GetStatus HTTP/1.0\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}")
					testutil.RequireNoError(t, err)
					response, _ := io.ReadAll(connection)
					expectContains(t, string(response), `"state"`)
					if delay, count := time.Since(start), finishedCount.Load(); delay > 100*time.Millisecond || count != 0 {
						t.Errorf("the call took %s and %d floods have ended, expected at most 100ms and none", delay, count)
					}
				})
			})
		}
	}
}

func TestServedCallsDoNotUseTheReadBudget(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		connection := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network}, nil)(1)
		httpClient := newSingleConnectionClient(t, connection, true)
		start := time.Now()
		for range 2000 {
			response, err := httpClient.Post("http://node"+rpc.PathPrefix+"Submit", "application/json", strings.NewReader("{}"))
			testutil.RequireNoError(t, err)
			_, _ = io.Copy(io.Discard, response.Body)
			testutil.RequireNoError(t, response.Body.Close())
		}
		if duration := time.Since(start); duration > 100*time.Millisecond {
			t.Errorf("the calls waited for %s, expected at most 100ms", duration)
		}
	})
}

func TestHandlersThatOutliveTheirCallsAreBounded(t *testing.T) {
	const maxCalls, expectedCount = 8, 2*8 + 2048
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		var blockedCount atomic.Int64
		handler, err := rpc.NewHandler(rpc.Config{
			Backend: ledger, Network: ledger.Network, Limits: rpc.Limits{MaxCalls: maxCalls},
			Pages: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				blockedCount.Add(1)
				<-t.Context().Done()
			}),
		})
		testutil.RequireNoError(t, err)
		for index := range expectedCount + 100 {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			request.RemoteAddr = fmt.Sprintf("10.0.%d.%d:1", index/256, index%256)
			go func() {
				defer func() { _ = recover() }()
				handler.ServeHTTP(httptest.NewRecorder(), request)
			}()
			synctest.Wait()
		}
		if count := blockedCount.Load(); count != expectedCount {
			t.Errorf("%d handlers are blocked, expected %d", count, expectedCount)
		}
	})
}

func TestPlainRequestToTLSListenerGetsAnExplanation(t *testing.T) {
	ledger, certificates := rpctest.NewChain(t, "test"), getTestCertificates()
	testutil.RunInBubble(t, func(t *testing.T) {
		connection := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network}, certificates)(1).(*tls.Conn).NetConn()
		_, err := io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
		testutil.RequireNoError(t, err)
		response, _ := io.ReadAll(connection)
		expectContains(t, string(response), "400", "HTTPS server")
	})
}

// docs/threat-model.md states this limit.
func TestKnownIssueConnectionFloodDelaysNewConnections(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	var delay time.Duration
	testutil.RunInBubble(t, func(t *testing.T) {
		handler, err := rpc.NewHandler(rpc.Config{Backend: ledger, Network: ledger.Network})
		testutil.RequireNoError(t, err)
		server, listener := handler.NewServer(handler, nil), make(testutil.PipeListener, 4096)
		defer server.Close()
		go func() { _ = server.Serve(quota.Listener{Listener: listener}) }()
		for range cap(listener) {
			testutil.RequireNoError(t, dialTLSFrom(listener, 2).NetConn().Close())
		}
		start, connection := time.Now(), dialTLSFrom(listener, 1).NetConn()
		defer connection.Close()
		_, err = io.WriteString(connection, "GET")
		testutil.RequireNoError(t, err)
		delay = time.Since(start)
	})
	testutil.ExpectFailure(t, "the kernel's queue of new connections is first in, first out", func() error {
		if delay > 100*time.Millisecond {
			return fmt.Errorf("another address waited for %s, expected at most 100ms", delay)
		}
		return nil
	})
}

func TestFloodOfPendingCallsEvictsNoStartedCall(t *testing.T) {
	const maxCalls = 512
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		var startedCount, canceledCount, finishedCount atomic.Int64
		handler, err := rpc.NewHandler(rpc.Config{
			Backend: ledger, Network: ledger.Network, Limits: rpc.Limits{MaxCalls: maxCalls}, Scheduler: quota.NewScheduler(50, 1),
			Pages: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				startedCount.Add(1)
				<-request.Context().Done()
				canceledCount.Add(1)
			}),
		})
		testutil.RequireNoError(t, err)
		t.Cleanup(waitForServerTimers)
		defer handler.Close()
		for index := range 2 * maxCalls {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			request.RemoteAddr = fmt.Sprintf("10.0.%d.%d:1", index/256, index%256)
			go func() {
				defer finishedCount.Add(1)
				handler.ServeHTTP(httptest.NewRecorder(), request)
			}()
			synctest.Wait()
		}
		if startedCount.Load() == 0 || canceledCount.Load() != 0 || finishedCount.Load() != maxCalls {
			t.Errorf("%d of %d started calls were canceled and %d calls have ended, expected 0 and %d",
				canceledCount.Load(), startedCount.Load(), finishedCount.Load(), maxCalls)
		}
	})
}
