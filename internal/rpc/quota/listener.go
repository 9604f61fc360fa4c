package quota

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
)

// Listener lets LimitConnections limit the received data and the HTTP/2 streams that never reach the server's handler.
type Listener struct {
	net.Listener
	// TLSConfig, if set, makes the listener terminate TLS, because http.Server.ServeTLS hides the plaintext.
	// It must be the TLSConfig of the server, which must accept unencrypted HTTP/2.
	TLSConfig *tls.Config
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	counter := &streamCounter{socket: accepted, plaintext: accepted}
	meter := &counter.meter
	if l.TLSConfig != nil {
		records := &meteredSocket{accepted, meter, new(frameScanner).computeRecordCost}
		counter.plaintext = &tlsSocket{Conn: tls.Server(records, l.TLSConfig), counter: counter}
	}
	scanner := &httpScanner{meter: meter, addStream: func() { counter.addStreams(1, false) }}
	counter.Conn = &meteredSocket{counter.plaintext, meter, scanner.computeReadCost}
	return counter, nil
}

// http2CipherSuites are the suites of TLS 1.2 that HTTP/2 permits (RFC 9113, section 9.2.2). TLS 1.3 has no others.
var http2CipherSuites = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

// adaptToListenerTLS does what net/http omits because it sees only plaintext: it
// excludes the versions and cipher suites that HTTP/2 prohibits, and sets Request.TLS.
func adaptToListenerTLS(server *http.Server) {
	server.TLSConfig.MinVersion, server.TLSConfig.CipherSuites = max(server.TLSConfig.MinVersion, tls.VersionTLS12), http2CipherSuites
	routes := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if streams := GetConnection(request.Context()).streams; streams != nil {
			// A handler must not change the request that it is given.
			request = request.WithContext(request.Context())
			request.TLS = streams.tlsState
		}
		routes.ServeHTTP(writer, request)
	})
}

// tlsSocket performs the handshake in its first read.
type tlsSocket struct {
	*tls.Conn
	counter *streamCounter
}

// Read implements net.Conn.
func (s *tlsSocket) Read(buffer []byte) (int, error) {
	if s.counter.tlsState == nil {
		if err := s.completeHandshake(s.counter.ctx); err != nil {
			return 0, err
		}
		s.counter.tlsState = new(s.ConnectionState())
	}
	return s.Conn.Read(buffer)
}

func (s *tlsSocket) completeHandshake(ctx context.Context) error {
	err := s.HandshakeContext(ctx)
	if headerErr, isHeaderErr := errors.AsType[tls.RecordHeaderError](err); isHeaderErr && headerErr.Conn != nil {
		// The client may have disconnected.
		_, _ = io.WriteString(headerErr.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		_ = headerErr.Conn.Close()
	}
	return err
}
