package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// waitForServerTimers lets the goroutines of closed connections end before their bubble does.
func waitForServerTimers() { time.Sleep(time.Minute) }

// bufferedConnection never blocks in Write. The HTTP/2 client holds a mutex there, which would stop the clock of a bubble.
type bufferedConnection struct {
	net.Conn
	writes chan []byte
}

func (c bufferedConnection) Write(data []byte) (int, error) {
	c.writes <- bytes.Clone(data)
	return len(data), nil
}

func (c bufferedConnection) forwardWrites(ctx context.Context) {
	for {
		select {
		case data := <-c.writes:
			_, _ = c.Conn.Write(data) // The client's next read reports a closed connection.
		case <-ctx.Done():
			return
		}
	}
}

// newSingleConnectionClient bypasses the pool of http.Transport, which may dial a second time and then close socket as redundant.
func newSingleConnectionClient(t *testing.T, socket net.Conn, isHTTP2 bool) *http.Client {
	connection := bufferedConnection{socket, make(chan []byte, 1<<15)}
	go connection.forwardWrites(t.Context())
	transport := &http.Transport{}
	if isHTTP2 {
		transport = newHTTP2Client(t).Transport.(*http.Transport)
	}
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return connection, nil }
	clientConnection, err := transport.NewClientConn(t.Context(), "http", "node:80")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = clientConnection.Close() })
	return &http.Client{Transport: clientConnection}
}

// postWithTimeout returns the status code, or 0 after a timeout or a reset.
func postWithTimeout(httpClient *http.Client, method, body string, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://node"+rpc.PathPrefix+method, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestFloodFromManyAddressesDoesNotDelayLargePayments(t *testing.T) {
	const frameUnknown, hostCount = 0x55, 250
	ledger := rpctest.NewChain(t, "test")
	frame := appendFrame(nil, frameUnknown, 0, 0, strings.Repeat("x", 255))
	// One flood costs over 300 ms, which exceeds the read budget of the whole test even if one host gets all of it.
	flood := append(buildUnreadRequests(0, ""), bytes.Repeat(frame, 30_000)...)
	for _, isHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprintf("HTTP2=%t", isHTTP2), func(t *testing.T) {
			testutil.RunInBubble(t, func(t *testing.T) {
				t.Cleanup(waitForServerTimers)
				dialFrom := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network}, nil)
				var finishedCount atomic.Int64
				for host := range byte(hostCount) {
					connection := dialFrom(2 + host)
					go func() { _, _ = io.Copy(io.Discard, connection) }()
					go func() {
						defer finishedCount.Add(1)
						_, _ = connection.Write(flood)
					}()
				}
				time.Sleep(time.Second)
				httpClient, body := newSingleConnectionClient(t, dialFrom(1), isHTTP2), "{}"+strings.Repeat(" ", rpc.MaxRequestBytes-2)
				for index := range 3 {
					// The request is valid JSON without transfers.
					if code := postWithTimeout(httpClient, "Submit", body, 100*time.Millisecond); code != http.StatusBadRequest {
						t.Errorf("call %d has status %d, expected 400 within 100ms", index, code)
					}
				}
				if count := finishedCount.Load(); count != 0 {
					t.Errorf("%d floods have ended, expected none", count)
				}
			})
		})
	}
}

func TestStatusLoadWithinTheRateLimitDoesNotBlockPayments(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	// The budget of class status is 50 ms a second, and a call is charged about 70 µs.
	for callsPerSecond, isOverload := range map[int]bool{600: false, 2000: true} {
		t.Run(fmt.Sprint(callsPerSecond), func(t *testing.T) {
			testutil.RunInBubble(t, func(t *testing.T) {
				t.Cleanup(waitForServerTimers)
				dialFrom := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network}, nil)
				httpClient := newSingleConnectionClient(t, dialFrom(1), true)
				var calls sync.WaitGroup
				var failureCount atomic.Int64
				for range 3 * callsPerSecond {
					calls.Go(func() {
						if postWithTimeout(httpClient, "GetStatus", "{}", 50*time.Millisecond) != http.StatusOK {
							failureCount.Add(1)
						}
					})
					time.Sleep(time.Second / time.Duration(callsPerSecond))
				}
				if code := postWithTimeout(httpClient, "Submit", "{}", 10*time.Millisecond); code != http.StatusBadRequest {
					t.Errorf("Submit has status %d, expected 400 within 10ms", code)
				}
				calls.Wait()
				if count := failureCount.Load(); (count > 0) != isOverload {
					t.Errorf("%d GetStatus calls failed, and isOverload is %t", count, isOverload)
				}
			})
		})
	}
}

func TestTinyChunksArePaced(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	testutil.RunInBubble(t, func(t *testing.T) {
		connection, start := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network}, nil)(1), time.Now()
		_, err := io.WriteString(connection, "POST "+rpc.PathPrefix+"Submit HTTP/1.1\r\nHost: node\r\nContent-Type: application/proto\r\n"+
			"Transfer-Encoding: chunked\r\n\r\n"+strings.Repeat("1\r\nx\r\n", 1_000_000))
		testutil.RequireNoError(t, err)
		// The chunks take about 100 ms of CPU time, and the read budget is 100 ms a second.
		if duration := time.Since(start); duration < 400*time.Millisecond {
			t.Errorf("the chunks were read in %s, expected at least 400ms", duration)
		}
	})
}

// docs/threat-model.md states this limit.
func TestKnownIssueFloodBeyondBothBudgetsDelaysNewConnections(t *testing.T) {
	const frameUnknown, hostCount, attemptCount = 0x55, 250, 50
	ledger := rpctest.NewChain(t, "test")
	flood := append(buildUnreadRequests(0, ""), bytes.Repeat(appendFrame(nil, frameUnknown, 0, 0, strings.Repeat("x", 255)), 40)...)
	failureCount := 0
	testutil.RunInBubble(t, func(t *testing.T) {
		t.Cleanup(waitForServerTimers)
		// A pipe does not report a disconnect to a waiting reader, so the default limit would evict submitter.
		dialFrom := startPipeServer(t, rpc.Config{Backend: ledger, Network: ledger.Network, Limits: rpc.Limits{MaxConnections: 10_000}}, nil)
		submitter := newSingleConnectionClient(t, dialFrom(1), true)
		postWithTimeout(submitter, "Submit", "{}", time.Second)
		ctx, stopFlood := context.WithCancel(t.Context())
		var floods sync.WaitGroup
		defer floods.Wait()
		defer stopFlood()
		floods.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				connection := dialFrom(byte(2 + index%hostCount))
				go func() { _, _ = io.Copy(io.Discard, connection) }()
				go func() { _, _ = connection.Write(flood) }()
				time.AfterFunc(50*time.Millisecond, func() { _ = connection.Close() })
				time.Sleep(time.Second / 3000)
			}
		})
		time.Sleep(time.Second)
		for range attemptCount {
			connection := dialFrom(1)
			if postWithTimeout(newSingleConnectionClient(t, connection, true), "GetStatus", "{}", 10*time.Millisecond) != http.StatusOK {
				failureCount++
			}
			_ = connection.Close() // The server may have closed it already.
			if code := postWithTimeout(submitter, "Submit", "{}", 10*time.Millisecond); code != http.StatusBadRequest {
				t.Fatalf("Submit on the open connection has status %d, expected 400 within 10ms", code)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	testutil.ExpectOccasionalFailure(t, "a new connection cannot be distinguished from those of a flood before its first request", func() error {
		if failureCount > 0 {
			return fmt.Errorf("%d of %d calls on new connections took over 10ms, expected none", failureCount, attemptCount)
		}
		return nil
	})
}
