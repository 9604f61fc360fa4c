package client

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// reverseProxy speaks HTTP/1.1 to its node.
type reverseProxy struct {
	*httputil.ReverseProxy
	// isBuffering makes the proxy read each request and each response to its end before it forwards it.
	isBuffering                 bool
	openCount, highestOpenCount atomic.Int64
}

func newReverseProxy(t *testing.T, ledger *rpctest.Chain, isBuffering bool) *reverseProxy {
	target, err := url.Parse(startServer(t, ledger, rpc.Config{}).URL)
	expectNoError(t, err)
	proxy := &reverseProxy{ReverseProxy: httputil.NewSingleHostReverseProxy(target), isBuffering: isBuffering}
	proxy.Transport, proxy.ErrorLog = &http.Transport{DialContext: dialTestServer}, log.New(io.Discard, "", 0)
	return proxy
}

func (p *reverseProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		http.Error(writer, "", http.StatusBadRequest)
		return
	}
	if path.Base(request.URL.Path) == "SubmitBatch" {
		p.highestOpenCount.Store(max(p.highestOpenCount.Load(), p.openCount.Add(1)))
		defer p.openCount.Add(-1)
	}
	if !p.isBuffering {
		p.ReverseProxy.ServeHTTP(writer, request)
		return
	}
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	response := httptest.NewRecorder()
	p.ReverseProxy.ServeHTTP(response, request)
	writer.Header().Set("Content-Type", response.Header().Get("Content-Type"))
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer)
}

func TestPaymentsPassAnHTTP1Proxy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ acceptsHTTP2, isBuffering bool }{
		"HTTP1": {false, false}, "HTTP1 with buffers": {false, true}, "HTTP2 in front with buffers": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				ledger := buildChain(t, 1)
				proxy, protocols := newReverseProxy(t, ledger, test.isBuffering), new(http.Protocols)
				protocols.SetHTTP1(true)
				protocols.SetUnencryptedHTTP2(test.acceptsHTTP2)
				server := listenInMemory(t, &http.Server{Handler: proxy, Protocols: protocols})
				client, _ := startClient(t, ledger, Config{Nodes: []string{server.URL}})
				wallet := client.NewWallet(getAccountKey(0))
				sendPayment := func(timeout time.Duration) {
					if result, err := wallet.SendPayment(t.Context(), testPayment, SubmitOptions{Timeout: timeout}); result.Outcome != Applied || result.SendCount != 1 {
						t.Errorf("result is %+v with error %v, expected applied at the first attempt", result, err)
					}
				}
				// The payments outlast the failed streams and the next attempt with HTTP/2.
				const idleCount, stalledCount = 20, 100
				for range idleCount {
					sendPayment(time.Second)
					time.Sleep(http2RetryDelay / 10)
				}
				ledger.SetStalled(true)
				var payments sync.WaitGroup
				for range stalledCount {
					payments.Go(func() { sendPayment(time.Minute) })
					time.Sleep(maxBatchInterval)
				}
				ledger.SetStalled(false)
				payments.Wait()
				expectPaymentCount(t, ledger, idleCount+stalledCount)
				if count := proxy.highestOpenCount.Load(); count != maxBatchCallCount {
					t.Errorf("the stall had %d open calls, expected the limit of %d", count, maxBatchCallCount)
				}
				// Earlier calls must not make a transfer without a connection count as possibly accepted.
				time.Sleep(time.Second)
				server.Stop()
				time.Sleep(time.Second)
				expectResult(t, client.Submit(t.Context(), signTransfer(ledger, 0, 1, 1), SubmitOptions{MaxRefusals: 1}), StatusRefused, ReasonUnreachable)
			})
		})
	}
}

func TestPaymentPassesATLSProxyWithoutHTTP2(t *testing.T) {
	t.Parallel()
	ledger := buildChain(t, 1)
	server := httptest.NewUnstartedServer(newReverseProxy(t, ledger, false))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	client, err := New(Config{Network: parseNetwork(t, ledger), Nodes: []string{server.URL}, TLSConfig: &tls.Config{RootCAs: roots}})
	expectNoError(t, err)
	defer client.Close()
	if result, err := client.NewWallet(getAccountKey(0)).SendPayment(t.Context(), testPayment, SubmitOptions{}); result.Outcome != Applied {
		t.Errorf("result is %+v with error %v, expected applied", result, err)
	}
}
