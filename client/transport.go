package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
)

const (
	dialTimeout = 5 * time.Second
	// A connection is closed if it is silent for pingTimeout, and for as long again after a ping.
	pingTimeout = 5 * time.Second
	// maxFrameBytes lets a node send results and their proof in one write.
	maxFrameBytes = 64 << 10
	idleTimeout   = 90 * time.Second
	// http2RetryDelay is the time for which a host gets HTTP/1.1 after it has responded only to that.
	http2RetryDelay = time.Minute
	// envelopePrefixSize is the size of the flags byte and the length that precede each message of a stream.
	envelopePrefixSize = 5
)

var errNeedsHTTP2 = errors.New("a stream needs HTTP/2, but the host speaks HTTP/1.1")

// protocolTransport uses HTTP/2, and HTTP/1.1 for a host that accepts a connection but not HTTP/2, such as
// a reverse proxy. Without TLS, the two cannot be negotiated.
type protocolTransport struct {
	http1, http2 *http.Transport
	dial         func(ctx context.Context, network, address string) (net.Conn, error)
	// http1Until maps a host to the time until which it gets HTTP/1.1. That is zero if its last call has succeeded with HTTP/2.
	http1Until sync.Map
	// verifiesProofs adds api.VerifiesProofsHeader to each request.
	verifiesProofs bool
}

func newProtocolTransport(tlsConfig *tls.Config) *protocolTransport {
	t := &protocolTransport{dial: (&net.Dialer{Timeout: dialTimeout}).DialContext}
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
	t.http2.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, MaxReadFrameSize: maxFrameBytes}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *protocolTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.verifiesProofs || request.GetBody == nil {
		request = request.Clone(request.Context())
	}
	if t.verifiesProofs {
		request.Header.Set(api.VerifiesProofsHeader, "true")
	}
	if request.GetBody == nil {
		request.Body = &envelopeReader{ReadCloser: request.Body}
	}
	response, err := t.sendRequest(request)
	if err == nil && strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+") && response.StatusCode == http.StatusOK {
		response.Body = &envelopeReader{ReadCloser: response.Body}
	}
	return response, err
}

func (t *protocolTransport) sendRequest(request *http.Request) (*http.Response, error) {
	host, isDuplex := request.URL.Host, request.GetBody == nil
	value, _ := t.http1Until.Load(host)
	http1Until, isKnown := value.(time.Time)
	if needsHTTP1 := time.Now().Before(http1Until); needsHTTP1 && isDuplex {
		return nil, errors.Join(errNeedsHTTP2, request.Body.Close())
	} else if needsHTTP1 {
		return t.http1.RoundTrip(request)
	}
	response, err := t.http2.RoundTrip(request)
	switch dialErr, isNetworkError := errors.AsType[*net.OpError](err); {
	case err == nil && response.ProtoMajor == 2:
		t.http1Until.Store(host, time.Time{})
		return response, nil
	case err == nil, isDuplex, request.Context().Err() != nil, isNetworkError && dialErr.Op == "dial":
		return response, err
	case isKnown && http1Until.IsZero():
		t.http1Until.Delete(host)
		return nil, err
	}
	request = request.Clone(request.Context())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if response, err = t.http1.RoundTrip(request); err == nil {
		t.http1Until.Store(host, time.Now().Add(http2RetryDelay))
	}
	return response, err
}

func (t *protocolTransport) closeIdleConnections() {
	t.http1.CloseIdleConnections()
	t.http2.CloseIdleConnections()
}

// envelopeReader passes on the messages of a stream whole: the connect library writes a prefix and its body separately, and HTTP/2
// would send two packets. It also applies convert.MaxErrorBytes to the envelope that ends a stream, which is the only one with flags.
type envelopeReader struct {
	io.ReadCloser
	envelope bytes.Buffer
}

func (r *envelopeReader) Read(destination []byte) (int, error) {
	if r.envelope.Len() == 0 {
		if _, err := io.CopyN(&r.envelope, r.ReadCloser, envelopePrefixSize); err != nil {
			return 0, err
		}
		flags, size := r.envelope.Bytes()[0], int64(binary.BigEndian.Uint32(r.envelope.Bytes()[1:]))
		if size > maxResponseBytes || (flags != 0 && size > convert.MaxErrorBytes) {
			return 0, fmt.Errorf("%w response: %d bytes exceed the limit of a message, or of the end of the stream", ErrInvalid, size)
		}
		if _, err := io.CopyN(&r.envelope, r.ReadCloser, size); err != nil {
			return 0, err
		}
	}
	return r.envelope.Read(destination)
}
