package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// A connection is closed if it is silent for pingAfterIdle and then for pingTimeout after a ping.
	pingAfterIdle = 5 * time.Second
	pingTimeout   = 5 * time.Second
	// maxFrameBytes lets a node send results and their proof in one write.
	maxFrameBytes = 64 << 10
	idleTimeout   = 90 * time.Second
	// http2RetryDelay is the time for which a host gets HTTP/1.1 after it has responded only to that.
	http2RetryDelay = time.Minute
)

var errNeedsHTTP2 = errors.New("a stream needs HTTP/2, but the host speaks HTTP/1.1")

// hostProtocol records how a host has last responded. The zero value means that this is unknown.
type hostProtocol struct {
	speaksHTTP2 bool
	http1Until  time.Time
}

// protocolTransport uses HTTP/2, and HTTP/1.1 for a host that accepts a connection but not HTTP/2, such as
// a reverse proxy. Without TLS, the two cannot be negotiated.
type protocolTransport struct {
	http1, http2 *http.Transport
	dial         func(ctx context.Context, network, address string) (net.Conn, error)

	mutex sync.Mutex
	hosts map[string]hostProtocol
}

func newProtocolTransport(tlsConfig *tls.Config) *protocolTransport {
	t := &protocolTransport{dial: (&net.Dialer{Timeout: dialTimeout}).DialContext, hosts: map[string]hostProtocol{}}
	buildTransport := func() *http.Transport {
		return &http.Transport{
			Protocols: new(http.Protocols), TLSClientConfig: tlsConfig.Clone(), DisableCompression: true,
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				return t.dial(ctx, network, address)
			},
			TLSHandshakeTimeout: dialTimeout, IdleConnTimeout: idleTimeout,
		}
	}
	t.http1, t.http2 = buildTransport(), buildTransport()
	t.http1.Protocols.SetHTTP1(true)
	t.http1.MaxIdleConnsPerHost = maxBatchCallCount
	if t.http1.TLSClientConfig != nil {
		t.http1.TLSClientConfig.NextProtos = nil
	}
	t.http2.Protocols.SetHTTP2(true)
	t.http2.Protocols.SetUnencryptedHTTP2(true)
	// Without this limit, each concurrent first call would dial its own connection.
	t.http2.MaxConnsPerHost = 4
	t.http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfterIdle, PingTimeout: pingTimeout, MaxReadFrameSize: maxFrameBytes}
	return t
}

func (t *protocolTransport) getProtocol(host string) hostProtocol {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.hosts[host]
}

func (t *protocolTransport) setProtocol(host string, protocol hostProtocol) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hosts[host] = protocol
}

// RoundTrip implements http.RoundTripper.
func (t *protocolTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	host, isStream := request.URL.Host, request.GetBody == nil
	known := t.getProtocol(host)
	if time.Now().Before(known.http1Until) {
		if isStream {
			return nil, errors.Join(errNeedsHTTP2, request.Body.Close())
		}
		return t.http1.RoundTrip(request)
	}
	response, err := t.http2.RoundTrip(request)
	switch dialErr, isNetworkError := errors.AsType[*net.OpError](err); {
	case err == nil:
		t.setProtocol(host, hostProtocol{speaksHTTP2: response.ProtoMajor == 2})
		return response, nil
	case isStream, request.Context().Err() != nil, isNetworkError && dialErr.Op == "dial":
		return nil, err
	case known.speaksHTTP2:
		t.setProtocol(host, hostProtocol{})
		return nil, err
	}
	request = request.Clone(request.Context())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if response, err = t.http1.RoundTrip(request); err == nil {
		t.setProtocol(host, hostProtocol{http1Until: time.Now().Add(http2RetryDelay)})
	}
	return response, err
}

func (t *protocolTransport) closeIdleConnections() {
	t.http1.CloseIdleConnections()
	t.http2.CloseIdleConnections()
}
