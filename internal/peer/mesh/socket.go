package mesh

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/rawsocket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// handshakeReadAllowance limits the bytes that an unauthenticated peer can make this node read.
	handshakeReadAllowance = 8 << 10
	// readAheadAllowance covers what TLS reads beyond the frames charged so far.
	readAheadAllowance = 256 << 10
	// ciphertextCapacity holds maxBatchSize bytes of plaintext with the overhead of TLS.
	ciphertextCapacity = maxBatchSize + 4<<10
)

var ciphertextPool = sync.Pool{New: func() any { return new([ciphertextCapacity]byte) }}

// Listen returns a listener whose connections have the socket options that a Mesh relies on.
func Listen(address string) (net.Listener, error) {
	listenConfig := net.ListenConfig{Control: setSocketOptions, KeepAlive: -1}
	// Multipath TCP, the default for listeners, lacks TCP_USER_TIMEOUT.
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(context.Background(), "tcp", address)
}

// DeriveListenAddress returns the port of ownAddress on all interfaces, or
// ownAddress itself if only local peers can dial it.
func DeriveListenAddress(ownAddress string) string {
	if IsLocalAddress(ownAddress) {
		return ownAddress
	}
	_, port, _ := net.SplitHostPort(ownAddress)
	return ":" + port
}

// Dial is the default DialFunc.
func Dial(ctx context.Context, _ transport.PeerID, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(network, address string, rawConn syscall.RawConn) error {
		// The last acknowledgment of the TCP handshake then travels with the preamble.
		delayAcknowledgment(rawConn)
		return setSocketOptions(network, address, rawConn)
	}}
	return dialer.DialContext(ctx, "tcp", address)
}

// socket lies below TLS. It collects the records that TLS writes, so that TLS
// never blocks in a write and many records leave in one system call.
type socket struct {
	net.Conn
	// rawConn is nil unless Conn is a plain TCP connection.
	rawConn syscall.RawConn

	// Only the reading goroutine uses these fields.
	isHandshaking bool
	// expectsRefusal is true until a dialer has read its first byte.
	expectsRefusal bool
	// readAllowance is the number of bytes that may still be read. Frames raise
	// it as they are charged, so TLS padding cannot bypass the peer's budget.
	readAllowance int64
	// prefetched holds the bytes that were read together with the preamble.
	prefetched []byte

	// Only the goroutine that flushes uses these fields.
	unwritten []byte
	// writeCallback is bound once, because a closure per write would be allocated.
	writeCallback func(descriptor uintptr) bool
	writeError    error
	isUnsentLimit bool

	// mutex guards pending, because the reader also writes: TLS alerts and key updates.
	mutex   sync.Mutex
	pending []byte
}

func newSocket(conn net.Conn) *socket {
	created := &socket{Conn: rawsocket.WrapConnection(conn), isHandshaking: true, readAllowance: handshakeReadAllowance}
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		created.rawConn, _ = tcpConn.SyscallConn() // It fails only for a nil connection.
		created.writeCallback = created.writeUnwritten
	}
	return created
}

func (s *socket) finishHandshake() {
	s.isHandshaking, s.readAllowance, s.prefetched = false, readAheadAllowance, nil
	_ = s.SetDeadline(time.Time{}) // It fails only if the socket is closed, which the reader then reports.
	if s.rawConn != nil {
		setEstablishedOptions(s.rawConn)
	}
}

// getSource returns the remote IP address, or the zero value if there is none.
func (s *socket) getSource() netip.Addr {
	if address, isTCP := s.RemoteAddr().(*net.TCPAddr); isTCP {
		return address.AddrPort().Addr().Unmap()
	}
	return netip.Addr{}
}

// Read implements net.Conn. During the handshake it first sends the pending flight.
func (s *socket) Read(buffer []byte) (int, error) {
	if len(s.prefetched) > 0 {
		count := copy(buffer, s.prefetched)
		s.prefetched = s.prefetched[count:]
		return count, nil
	}
	if s.isHandshaking {
		if err := s.flushBlocking(); err != nil {
			return 0, err
		}
	}
	if s.readAllowance <= 0 {
		return 0, fmt.Errorf("%w: TLS records carry far more bytes than their frames", errProtocol)
	}
	count, err := s.Conn.Read(buffer)
	s.readAllowance -= int64(count)
	if s.expectsRefusal && count > 0 {
		s.expectsRefusal = false
		if isRefusal(buffer[0]) {
			return 0, decodeRefusal(buffer[:count])
		}
	}
	return count, err
}

// Write implements net.Conn by appending to the pending bytes.
func (s *socket) Write(ciphertext []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.pending)+len(ciphertext) > ciphertextCapacity {
		return 0, fmt.Errorf("%w: more than %d bytes of TLS records are pending", errProtocol, ciphertextCapacity)
	}
	// Handshake flights are small, and hundreds may be pending at once.
	if len(s.pending)+len(ciphertext) > 2<<10 && cap(s.pending) != ciphertextCapacity {
		s.pending = append(ciphertextPool.Get().(*[ciphertextCapacity]byte)[:0], s.pending...)
	}
	s.pending = append(s.pending, ciphertext...)
	return len(ciphertext), nil
}

func (s *socket) takePending() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.pending
	s.pending = nil
	return pending
}

func releaseCiphertext(buffer []byte) {
	if cap(buffer) == ciphertextCapacity {
		ciphertextPool.Put((*[ciphertextCapacity]byte)(buffer[:ciphertextCapacity]))
	}
}

// flushBlocking writes what flushNonblocking left over and then the pending bytes.
func (s *socket) flushBlocking() error {
	pending := s.takePending()
	defer releaseCiphertext(pending)
	for _, ciphertext := range [][]byte{s.unwritten, pending} {
		if len(ciphertext) > 0 {
			if _, err := s.Conn.Write(ciphertext); err != nil {
				return err
			}
		}
	}
	s.unwritten = nil
	return nil
}

// flushNonblocking makes at most one system call. Unless it reports that
// everything is written, flushBlocking must be the next flush.
func (s *socket) flushNonblocking() (isComplete bool, err error) {
	if s.rawConn == nil {
		return false, nil
	}
	pending := s.takePending()
	if len(pending) == 0 {
		return true, nil
	}
	defer releaseCiphertext(pending)
	s.unwritten = pending
	err = errors.Join(s.rawConn.Write(s.writeCallback), s.writeError)
	s.unwritten = append([]byte(nil), s.unwritten...)
	return len(s.unwritten) == 0, err
}

func (s *socket) writeUnwritten(descriptor uintptr) bool {
	count, err := rawsocket.WriteDescriptor(descriptor, s.unwritten)
	if err == nil {
		s.unwritten = s.unwritten[count:]
	} else if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR) {
		s.writeError = fmt.Errorf("write: %w", err)
	}
	return true
}

// limitUnsentBytes keeps the kernel's send queue short while bulk data flows,
// so that a live message can overtake it. It is off otherwise, because it
// would split the write of a large live message.
func (s *socket) limitUnsentBytes(isLimited bool) {
	if s.rawConn != nil && s.isUnsentLimit != isLimited {
		s.isUnsentLimit = isLimited
		setUnsentLimit(s.rawConn, isLimited)
	}
}
