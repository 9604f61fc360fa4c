package quota

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
)

// Listener lets LimitConnections limit the received data and the HTTP/2 streams that never reach the server's handler.
type Listener struct {
	net.Listener
	// TLSConfig, if set, makes the listener terminate TLS, because http.Server.ServeTLS hides the plaintext.
	// The server must then accept unencrypted HTTP/2.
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
	counter.Conn = &meteredSocket{counter.plaintext, meter, (&httpScanner{meter: meter}).computeReadCost}
	return counter, nil
}

// tlsSocket performs the handshake in its first read.
type tlsSocket struct {
	*tls.Conn
	counter *streamCounter
}

// Read implements net.Conn.
func (s *tlsSocket) Read(buffer []byte) (int, error) {
	if err := s.completeHandshake(s.counter.ctx); err != nil {
		return 0, err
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
