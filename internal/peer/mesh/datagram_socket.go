package mesh

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/bulrush-network/bulrush/internal/peer/rawsocket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// These limit the reads of datagrams that are forged, repeated, overtaken or beyond the peer's budget.
// That bounds the cost of a flood, since the kernel drops what exceeds the socket's buffer meanwhile.
const (
	unusableDatagramRate  = 10
	unusableDatagramBurst = 16
)

var datagramBufferPool = sync.Pool{New: func() any { return new([maxDatagramSize]byte) }}

// datagramSocket carries transport.LaneDatagram between two validators. It saves TCP's acknowledgments, which
// are half of all packets (journal/decisions/datagrams.md).
//
// It has the addresses and port numbers of its TCP connection, so it needs no negotiation, and each peer fills
// only a kernel buffer of its own. Where a firewall, a proxy or address translation prevents that, no probe
// is acknowledged, and the messages take the TCP connection.
type datagramSocket struct {
	*datagramSession
	rawConn syscall.RawConn
	// maxSize is the largest datagram that fits in one packet.
	maxSize int
}

// runDatagrams serves the datagram socket of link until link ends. Opening it can fail for a while, as at the limit on descriptors.
func (m *Mesh) runDatagrams(link *connection) {
	socket, err := openDatagramSocket(link)
	for delay := minPathProbeInterval; err != nil; delay = min(2*delay, maxPathProbeInterval) {
		m.config.Logger.Debug("connection has no datagram socket", "peer", link.peer.id, "cause", err)
		if errors.Is(err, errors.ErrUnsupported) {
			return
		}
		select {
		case <-link.ctx.Done():
			return
		case <-time.After(delay):
			socket, err = openDatagramSocket(link)
		}
	}
	link.datagrams.Store(socket)
	if err := m.readDatagrams(link, socket); errors.Is(err, errProtocol) {
		m.Penalize(link.peer.id, err)
	}
}

// openDatagramSocket returns a socket that closes with link.
func openDatagramSocket(link *connection) (*datagramSocket, error) {
	state := link.tls.ConnectionState()
	key, err := state.ExportKeyingMaterial("EXPORTER-bulrush-datagrams", nil, datagramKeySize)
	if err != nil {
		return nil, err
	}
	session, err := newDatagramSession(key, link.isOutbound)
	if err != nil {
		return nil, err
	}
	conn, maxSize, err := dialDatagrams(link.socket)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(link.ctx, func() { _ = conn.Close() })
	rawConn, _ := conn.SyscallConn() // It fails only for a nil connection.
	return &datagramSocket{session, rawConn, maxSize}, nil
}

// sendDatagram ignores a failure, which is a loss.
func (s *datagramSocket) sendDatagram(link *connection, now time.Duration, messages [][]byte) {
	buffer := datagramBufferPool.Get().(*[maxDatagramSize]byte)
	defer datagramBufferPool.Put(buffer)
	datagram := s.sealDatagram(buffer[:], now, messages)
	link.peer.sentBytes.Add(uint64(len(datagram)))
	_ = s.rawConn.Write(func(descriptor uintptr) bool {
		_, _ = rawsocket.WriteDescriptor(descriptor, datagram)
		return true
	})
}

// readDatagrams returns when link has ended, or its peer has violated the protocol.
func (m *Mesh) readDatagrams(link *connection, socket *datagramSocket) error {
	var content *datagramContent
	var size int
	var openErr error
	unusableLimiter := rate.NewLimiter(unusableDatagramRate, unusableDatagramBurst)
	// A waiting reader holds no buffer.
	readDatagram := func(descriptor uintptr) bool {
		buffer := datagramBufferPool.Get().(*[maxDatagramSize]byte)
		defer datagramBufferPool.Put(buffer)
		var err error
		// The other errors report ICMP messages, and count as unusable datagrams.
		if size, err = rawsocket.ReadDescriptor(descriptor, buffer[:]); errors.Is(err, syscall.EAGAIN) {
			return false
		}
		content, openErr = socket.openDatagram(m.getTime(), buffer[:max(size, 0)])
		return true
	}
	// Nor does it retain its last content, which would add up to a datagram per peer to the live heap.
	for ; ; content = nil {
		if err := errors.Join(socket.rawConn.Read(readDatagram), openErr); err != nil {
			return err
		}
		if content == nil || !m.deliverDatagram(link, socket, content, size) {
			if err := unusableLimiter.Wait(link.ctx); err != nil {
				return err
			}
		}
	}
}

// deliverDatagram drops content, and returns false, while the peer is paused or over its budget.
func (m *Mesh) deliverDatagram(link *connection, socket *datagramSocket, content *datagramContent, size int) bool {
	now, budget := m.getTime(), link.peer.budget
	if now < time.Duration(budget.pausedUntil.Load()) || !budget.tryCharge(m.startTime.Add(now), max(len(content.messages), 1), size) {
		return false
	}
	link.peer.receivedBytes.Add(uint64(size))
	m.counters.receivedDatagramCount.Add(1)
	m.outbox.silenceDeadline.Store(int64(now + m.timing.maxDatagramSilence))
	m.outbox.lossMeter.RecordDatagram(now, content.followsGap)
	reader := frameReader{mesh: m, link: link}
	for _, message := range content.messages {
		reader.deliverMessage(transport.LaneLive, m.Live, incomingMessage{data: message})
	}
	if content.requestsAcknowledgment {
		socket.sendDatagram(link, now, nil)
	}
	return true
}

// GetDatagramLossRate implements transport.Connections.
func (m *Mesh) GetDatagramLossRate() float64 { return m.outbox.lossMeter.GetRate(m.getTime()) }

// trySendDatagram sends all that is queued for link as one datagram, if that is allowed and fits.
func (o *outbox) trySendDatagram(link *connection) bool {
	socket := link.datagrams.Load()
	if socket == nil {
		return false
	}
	now := o.getTime()
	messages, isProbeDue := o.takeDatagramMessages(link, socket, now)
	if len(messages) != 0 || isProbeDue {
		socket.sendDatagram(link, now, messages)
	}
	return len(messages) != 0
}

// takeDatagramMessages unschedules link if it returns any message.
func (o *outbox) takeDatagramMessages(link *connection, socket *datagramSocket, now time.Duration) (messages [][]byte, isProbeDue bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	live := &link.lanes[transport.LaneLive]
	count := live.messages.length
	size := datagramOverhead + live.bytes + count*(maxLengthPrefixSize-queueEntrySize)
	if link.hasStreamData || count == 0 || count > maxDatagramMessages || size > socket.maxSize {
		return nil, false
	}
	if int64(now) >= o.silenceDeadline.Load() {
		socket.endPath()
	}
	if isConfirmed, isProbeDue := socket.checkPath(now); !isConfirmed {
		return nil, isProbeDue
	}
	for range count {
		message := live.messages.popFront().data
		o.releaseMessage(link, transport.LaneLive, message)
		messages = append(messages, message)
	}
	link.isScheduled = false
	return messages, false
}

// tryCharge is chargeFrame for messageCount messages of a validator, without the wait.
func (b *peerBudget) tryCharge(now time.Time, messageCount, size int) bool {
	return b.own.messages.AllowN(now, messageCount) && (b.own.bytes.AllowN(now, size) || b.reserve.tryTake(now, size))
}
