package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

var errClosedByPeer = errors.New("peer closed the connection")

// frameReader turns the frames of one connection into inbox messages.
//
// A message is allocated only after its announced size has been charged to the
// peer's budget and, if it is large, reserved in its lane's memory pool. A full
// live queue pauses reading. A full bulk or request queue drops the message
// instead, because pausing would delay the live messages behind it.
type frameReader struct {
	mesh   *Mesh
	link   *connection
	source io.Reader
	header [frameHeaderSize]byte
	// bulk is the incomplete bulk message. Its missingBytes is 0 if there is none.
	bulk incomingMessage
}

// incomingMessage has either data or, if it exceeds maxUnpooledSize, a reservation.
type incomingMessage struct {
	data         []byte
	reservation  *reservation
	missingBytes int
}

var readBufferPool = sync.Pool{New: func() any { return new([maxUnpooledSize]byte) }}

func (m *Mesh) runReader(link *connection) {
	if link.peer.isValidator && !m.isObserver() && link.socket.rawConn != nil {
		m.goroutines.Go(func() { m.runDatagrams(link) })
	}
	reader := frameReader{mesh: m, link: link, source: link.tls}
	err := reader.readFrames()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errClosedByPeer
	}
	if errors.Is(err, errProtocol) {
		m.Penalize(link.peer.id, err)
	}
	link.cancel(err)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detachConnection(link)
}

// readFrames returns the error that ends the connection.
func (r *frameReader) readFrames() error {
	defer func() {
		for _, pool := range r.mesh.memoryPools {
			pool.releaseBytes(pool.takeReservation(r.link))
		}
	}()
	for {
		if err := r.waitForPauseEnd(); err != nil {
			return err
		}
		if err := r.readFrame(); err != nil {
			return err
		}
	}
}

func (r *frameReader) waitForPauseEnd() error {
	pausedUntil := time.Duration(r.link.peer.budget.pausedUntil.Load())
	if pausedUntil == 0 {
		return nil
	}
	return r.link.pauseFor(pausedUntil - r.mesh.getTime())
}

func (r *frameReader) readFrame() error {
	kind, size, err := readFrameHeader(r.source, &r.header)
	if err != nil {
		return err
	}
	now := time.Now()
	r.link.lastReceived.Store(int64(now.Sub(r.mesh.startTime)))
	r.link.peer.receivedBytes.Add(uint64(frameHeaderSize))
	// The allowance covers one TLS record per frame and generous overhead per byte.
	r.link.socket.readAllowance += int64(128 + size + size/8)
	isMessageSize := size > 0 && size <= transport.MaxMessageSize
	switch {
	case kind == frameLive && isMessageSize:
		return r.readLiveMessage(now, size)
	case kind == frameBulkStart && isMessageSize && r.bulk.missingBytes == 0:
		if r.bulk, err = r.allocateMessage(now, transport.LaneBulk, size); err != nil {
			return err
		}
		return r.readBulkChunk()
	case kind == frameBulkChunk && size == 0 && r.bulk.missingBytes != 0:
		return r.readBulkChunk()
	case kind == frameRole && roleFlags(size) < roleFlagsEnd:
		r.mesh.handleRole(r.link, roleFlags(size))
		return r.link.peer.budget.chargeFrame(r.link, now, frameHeaderSize)
	case (kind == framePing || kind == framePong) && size == 0:
		if kind == framePing {
			r.mesh.outbox.enqueueControl(r.link, framePong)
		} else if sent := r.link.pingSent.Swap(0); sent != 0 {
			r.link.peer.recordRoundTrip(time.Duration(sent), now.Sub(r.mesh.startTime))
		}
		return r.link.peer.budget.chargeFrame(r.link, now, frameHeaderSize)
	}
	return fmt.Errorf("%w: unexpected frame of type %d and size %d; messages have 1 to %d bytes", errProtocol, kind, size, transport.MaxMessageSize)
}

func (r *frameReader) readLiveMessage(now time.Time, size int) error {
	if spaceSignal := r.mesh.Live.getSpaceSignal(r.link.peer.id); spaceSignal != nil {
		err := r.link.pauseReading(func() error {
			select {
			case <-spaceSignal:
			case <-r.link.ctx.Done():
			}
			return context.Cause(r.link.ctx)
		})
		if err != nil {
			return err
		}
		now = time.Now()
	}
	message, err := r.allocateMessage(now, transport.LaneLive, size)
	if err != nil {
		return err
	}
	for {
		if err := r.readChunk(&message); err != nil {
			return err
		}
		if message.missingBytes == 0 {
			r.deliverMessage(transport.LaneLive, r.mesh.Live, message)
			return nil
		}
		// Reading in chunks shows the prober that a slow link is alive.
		r.link.lastReceived.Store(int64(r.mesh.getTime()))
	}
}

func (r *frameReader) readBulkChunk() error {
	if err := r.readChunk(&r.bulk); err != nil || r.bulk.missingBytes != 0 {
		return err
	}
	r.deliverMessage(transport.LaneBulk, r.mesh.Bulk, r.bulk)
	r.bulk = incomingMessage{}
	return nil
}

// readChunk reads up to bulkChunkSize missing bytes of message.
func (r *frameReader) readChunk(message *incomingMessage) error {
	size := min(message.missingBytes, bulkChunkSize)
	message.missingBytes -= size
	if message.reservation == nil {
		return r.readBytes(message.data)
	}
	buffer := readBufferPool.Get().(*[maxUnpooledSize]byte)
	defer readBufferPool.Put(buffer)
	for ; size > 0; size -= len(buffer) {
		part := buffer[:min(size, len(buffer))]
		if err := r.readBytes(part); err != nil {
			return err
		}
		message.reservation.appendBytes(part)
	}
	return nil
}

func (r *frameReader) readBytes(destination []byte) error {
	count, err := io.ReadFull(r.source, destination)
	r.link.peer.receivedBytes.Add(uint64(count))
	return err
}

func (r *frameReader) allocateMessage(now time.Time, lane transport.Lane, size int) (incomingMessage, error) {
	if budget := r.link.peer.budget; lane == transport.LaneLive || !budget.takeExpected(size) {
		if err := budget.chargeFrame(r.link, now, size); err != nil {
			return incomingMessage{}, err
		}
	}
	if size <= maxUnpooledSize {
		return incomingMessage{data: make([]byte, size), missingBytes: size}, nil
	}
	pool := r.mesh.memoryPools[lane]
	err := pool.reserveBytes(r.link, size)
	return incomingMessage{reservation: pool.getReservation(r.link), missingBytes: size}, err
}

// deliverMessage drops a message that was evicted.
func (r *frameReader) deliverMessage(lane transport.Lane, inbox *Inbox, message incomingMessage) {
	entry := inboxEntry{data: message.data}
	if message.reservation != nil {
		entry.pool = r.mesh.memoryPools[lane]
		if entry.pool.takeReservation(r.link) == 0 {
			return
		}
		entry.data = *message.reservation.buffer.Load()
	}
	if kind := entry.data[0]; kind == transport.KindAddressRequest || kind == transport.KindAddressRecords {
		defer entry.pool.releaseBytes(len(entry.data))
		if err := r.mesh.handleAddressMessage(r.link, entry.data); err != nil {
			r.mesh.Penalize(r.link.peer.id, err)
		}
		return
	}
	if isCatchUpRequest(entry.data) {
		inbox = r.mesh.Requests
	}
	r.link.peer.receivedCount.Add(1)
	inbox.pushMessage(r.link, entry)
}

// pauseReading runs wait and accounts for the time as a pause that this node caused.
func (c *connection) pauseReading(wait func() error) error {
	start := time.Now()
	c.isPaused.Store(true)
	err := wait()
	paused := int64(time.Since(start))
	c.lastReceived.Add(paused)
	c.isPaused.Store(false)
	c.peer.budget.pausedNanos.Add(paused)
	return err
}

// pauseFor pauses reading for duration, if that is positive.
func (c *connection) pauseFor(duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	return c.pauseReading(func() error {
		select {
		case <-time.After(duration):
		case <-c.ctx.Done():
		}
		return context.Cause(c.ctx)
	})
}
