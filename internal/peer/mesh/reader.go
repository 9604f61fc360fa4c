package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	// bulk is the incomplete bulk message; its capacity is its announced size.
	bulk []byte
}

func (m *Mesh) runReader(link *connection) {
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
	case kind == frameBulkStart && isMessageSize && r.bulk == nil:
		if r.bulk, err = r.allocateMessage(now, transport.LaneBulk, size); err != nil {
			return err
		}
		r.bulk = r.bulk[:0]
		return r.readBulkChunk()
	case kind == frameBulkChunk && size == 0 && r.bulk != nil:
		return r.readBulkChunk()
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
	// Reading in chunks shows the prober that a slow link is alive.
	for offset := 0; offset < size; offset += bulkChunkSize {
		if offset > 0 {
			r.link.lastReceived.Store(int64(r.mesh.getTime()))
		}
		if err := r.readBytes(message[offset:min(size, offset+bulkChunkSize)]); err != nil {
			return err
		}
	}
	return r.deliverMessage(transport.LaneLive, r.mesh.Live, message)
}

func (r *frameReader) readBulkChunk() error {
	offset := len(r.bulk)
	r.bulk = r.bulk[:min(cap(r.bulk), offset+bulkChunkSize)]
	if err := r.readBytes(r.bulk[offset:]); err != nil || len(r.bulk) < cap(r.bulk) {
		return err
	}
	message := r.bulk
	r.bulk = nil
	return r.deliverMessage(transport.LaneBulk, r.mesh.Bulk, message)
}

func (r *frameReader) readBytes(destination []byte) error {
	count, err := io.ReadFull(r.source, destination)
	r.link.peer.receivedBytes.Add(uint64(count))
	return err
}

func (r *frameReader) allocateMessage(now time.Time, lane transport.Lane, size int) ([]byte, error) {
	if budget := r.link.peer.budget; lane == transport.LaneLive || !budget.takeExpected(size) {
		if err := budget.chargeFrame(r.link, now, size); err != nil {
			return nil, err
		}
	}
	if size > maxUnpooledSize {
		if err := r.mesh.memoryPools[lane].reserveBytes(r.link, size); err != nil {
			return nil, err
		}
	}
	return make([]byte, size), nil
}

func (r *frameReader) deliverMessage(lane transport.Lane, inbox *Inbox, message []byte) error {
	entry := inboxEntry{data: message}
	if len(message) > maxUnpooledSize {
		entry.pool = r.mesh.memoryPools[lane]
		if entry.pool.takeReservation(r.link) == 0 {
			return errEvicted
		}
	}
	if isCatchUpRequest(message) {
		inbox = r.mesh.Requests
	}
	r.link.peer.receivedCount.Add(1)
	inbox.pushMessage(r.link, entry)
	return nil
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
