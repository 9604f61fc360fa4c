package mesh

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// maxBatchSize limits the plaintext of one write.
	maxBatchSize = 128 << 10
	// maxRecordSize limits the plaintext of one TLS record. The receiver keeps a buffer of
	// twice the largest record for the life of the connection (journal/decisions/connection-load.md).
	maxRecordSize = 4 << 10
	// maxOvertakingBytes is the live data after which waiting bulk data gets one chunk.
	maxOvertakingBytes = 256 << 10
	// maxPeerSendBytes limits one lane's queue for one peer.
	maxPeerSendBytes = 2 * transport.MaxMessageSize
	// maxTotalSendBytes limits the memory of one lane's queues for all peers.
	maxTotalSendBytes = 24 << 20
	// queueEntrySize is charged per message, so that the byte limits also bound counts.
	queueEntrySize = 64
	// minSharedSize is the size from which a slice that is queued for many peers is counted once.
	minSharedSize = 1 << 10
)

var (
	errSendBacklog = errors.New("peer had the largest or oldest send backlog when the send queues were full")
	plaintextPool  = sync.Pool{New: func() any { return new([maxBatchSize]byte) }}
)

// sendState is the part of a connection that outbox.mutex guards.
type sendState struct {
	lanes [laneCount]sendLane
	// overtakingBytes is the live data that was written while the next bulk chunk waited.
	overtakingBytes int
	// pendingControls has bit t set if a frame of type t is due.
	pendingControls uint8
	// isScheduled is true while the connection is in outbox.scheduled or a goroutine is writing to it.
	isScheduled bool
	isDiscarded bool
	// hasWritten is true if a batch may have been written since the last takeWriteFlag.
	hasWritten bool
	// hasStreamData is true if anything but messages of transport.LaneDatagram has been queued since isScheduled was false.
	hasStreamData bool
	// datagrams is nil if the connection has no such socket. It may be read without the mutex.
	datagrams atomic.Pointer[datagramSocket]
}

// isBulkDue reports whether the next frame must be a bulk chunk. A live message is one frame, so none may be partly written.
func (s *sendState) isBulkDue() bool {
	return s.overtakingBytes >= maxOvertakingBytes && s.lanes[transport.LaneBulk].bytes > 0 && s.lanes[transport.LaneLive].offset == 0
}

type queuedMessage struct {
	data []byte
	// sequence is outbox.messageCount before this message.
	sequence uint64
}

type sendLane struct {
	messages queue[queuedMessage]
	bytes    int
	// offset is the number of bytes of the first message that are written.
	offset int
}

// sliceKey identifies the memory of a message.
type sliceKey struct {
	start  *byte
	length int
}

// laneMemory counts the memory that the queued messages of one lane occupy.
type laneMemory struct {
	bytes           int
	referenceCounts map[sliceKey]int
}

// addReferences records that message has entered (1) or left (-1) a queue.
func (l *laneMemory) addReferences(message []byte, delta int) {
	l.bytes += delta * queueEntrySize
	if len(message) >= minSharedSize {
		key := sliceKey{&message[0], len(message)}
		previousCount := l.referenceCounts[key]
		if previousCount+delta == 0 {
			delete(l.referenceCounts, key)
		} else {
			l.referenceCounts[key] = previousCount + delta
			if previousCount != 0 {
				return
			}
		}
	}
	l.bytes += delta * len(message)
}

// outbox holds the send queues of all connections.
//
// Send appends to a queue and schedules the connection. Whoever flushes takes
// the scheduled connections in order, and for each one encrypts a batch and
// writes it without blocking. Only a connection whose socket is full, or that
// has bulk data left, gets a goroutine, which ends when the queues are empty.
//
// Invariants:
//  1. At most one goroutine writes to a connection: the one that took it from scheduled.
//  2. A batch holds at most one chunk's worth of bulk data, and only if no live
//     data is queued or maxOvertakingBytes of it have gone first.
//  3. When a lane's memory is full, the peer with the largest product of backlog and age
//     loses messages, so a peer that does not read cannot block messages to the others.
type outbox struct {
	getPeers   func() []*peer
	goroutines *sync.WaitGroup
	signal     chan struct{}
	getTime    func() time.Duration
	// silenceDeadline is timing.maxDatagramSilence after the last datagram from any peer. Every round brings some, so
	// this reveals a filter for all of them long before each path would time out.
	silenceDeadline atomic.Int64
	lossMeter       transport.LossMeter

	mutex     sync.Mutex
	scheduled queue[*connection]
	memory    [laneCount]laneMemory
	// messageCount is the number of messages that were ever queued. It measures their age.
	messageCount uint64
}

func newOutbox(getPeers func() []*peer, getTime func() time.Duration, goroutines *sync.WaitGroup) *outbox {
	created := &outbox{getPeers: getPeers, getTime: getTime, goroutines: goroutines, signal: make(chan struct{}, 1)}
	for lane := range created.memory {
		created.memory[lane].referenceCounts = map[sliceKey]int{}
	}
	return created
}

// enqueueMessage reports whether the message was queued.
func (o *outbox) enqueueMessage(link *connection, lane transport.Lane, message []byte) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isStreamData := lane != transport.LaneDatagram
	if !isStreamData {
		lane = transport.LaneLive
	}
	target := &link.lanes[lane]
	if link.isDiscarded || target.bytes+len(message) > maxPeerSendBytes {
		return false
	}
	target.messages.pushBack(queuedMessage{message, o.messageCount})
	o.messageCount++
	target.bytes += len(message) + queueEntrySize
	o.memory[lane].addReferences(message, 1)
	for o.memory[lane].bytes > maxTotalSendBytes && o.shedBacklog(lane) {
	}
	o.scheduleConnection(link, isStreamData)
	return true
}

// enqueueControl schedules a frame without a body. Type 0 only flushes the socket.
func (o *outbox) enqueueControl(link *connection, kind frameType) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	link.pendingControls |= 1 << kind
	o.scheduleConnection(link, true)
}

func (o *outbox) scheduleConnection(link *connection, isStreamData bool) {
	link.hasStreamData = isStreamData || link.isScheduled && link.hasStreamData
	if !link.isScheduled {
		link.isScheduled = true
		o.scheduled.pushBack(link)
		sendSignal(o.signal)
	}
}

func (o *outbox) getQueuedBytes(link *connection) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return link.lanes[transport.LaneLive].bytes + link.lanes[transport.LaneBulk].bytes
}

// takeWriteFlag reports whether bytes may have been written to link since the last call.
func (o *outbox) takeWriteFlag(link *connection) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	hasWritten := link.hasWritten
	link.hasWritten = link.isScheduled
	return hasWritten
}

// selectBacklog returns the connection that loses a message of lane, or nil if nothing is queued. Size
// alone decides only among queues that exceed one message, which a peer that reads at once has too.
func (o *outbox) selectBacklog(lane transport.Lane) *connection {
	var largest, stalest *connection
	maxBytes, maxStaleness := transport.MaxMessageSize+queueEntrySize, 0.0
	for _, candidate := range o.getPeers() {
		link := candidate.connection.Load()
		if link == nil || link.lanes[lane].bytes == 0 {
			continue
		}
		backlog := &link.lanes[lane]
		if backlog.bytes > maxBytes {
			largest, maxBytes = link, backlog.bytes
		}
		age := o.messageCount - backlog.messages.getFront().sequence
		if staleness := float64(backlog.bytes) * float64(age); staleness > maxStaleness {
			stalest, maxStaleness = link, staleness
		}
	}
	return cmp.Or(largest, stalest)
}

// shedBacklog drops the newest message of the queue that selectBacklog returns, or its
// connection if that message is partly written. It reports whether it found one.
func (o *outbox) shedBacklog(lane transport.Lane) bool {
	link := o.selectBacklog(lane)
	if link == nil {
		return false
	}
	link.peer.droppedSendCount.Add(1)
	if backlog := &link.lanes[lane]; backlog.messages.length > 1 || backlog.offset == 0 {
		o.releaseMessage(link, lane, backlog.messages.popBack().data)
	} else {
		link.abortConnection(errSendBacklog)
		o.discardQueues(link)
	}
	return true
}

func (o *outbox) releaseMessage(link *connection, lane transport.Lane, message []byte) {
	link.lanes[lane].bytes -= len(message) + queueEntrySize
	o.memory[lane].addReferences(message, -1)
}

func (o *outbox) discardConnection(link *connection) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.discardQueues(link)
}

func (o *outbox) discardQueues(link *connection) {
	link.isDiscarded = true
	for lane := range transport.Lane(laneCount) {
		for messages := &link.lanes[lane].messages; messages.length > 0; {
			o.releaseMessage(link, lane, messages.popFront().data)
		}
	}
}

func (o *outbox) runFlusher(ctx context.Context) {
	for {
		select {
		case <-o.signal:
			o.flushConnections()
		case <-ctx.Done():
			return
		}
	}
}

func (o *outbox) flushConnections() {
	for {
		o.mutex.Lock()
		if o.scheduled.length == 0 {
			o.mutex.Unlock()
			return
		}
		link := o.scheduled.popFront()
		o.mutex.Unlock()
		if o.trySendDatagram(link) {
			continue
		}
		if err := o.writeNonblocking(link); err != nil {
			link.cancel(err)
		}
	}
}

// writeNonblocking writes all live data and one batch of bulk data, as far as the socket takes them.
func (o *outbox) writeNonblocking(link *connection) error {
	for {
		hasBulkLeft, err := o.encryptBatch(link)
		if err != nil {
			return err
		}
		isComplete, err := link.socket.flushNonblocking()
		if err != nil {
			return err
		}
		if !isComplete || hasBulkLeft {
			o.goroutines.Go(func() {
				if err := o.writeBlocking(link); err != nil {
					link.cancel(err)
				}
			})
			return nil
		}
		if o.unscheduleIfIdle(link) {
			return nil
		}
	}
}

func (o *outbox) writeBlocking(link *connection) error {
	for {
		if err := link.socket.flushBlocking(); err != nil {
			return err
		}
		if o.unscheduleIfIdle(link) {
			return nil
		}
		if _, err := o.encryptBatch(link); err != nil {
			return err
		}
	}
}

func (o *outbox) unscheduleIfIdle(link *connection) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isIdle := link.isDiscarded || link.pendingControls == 0 && link.lanes[transport.LaneLive].bytes == 0 && link.lanes[transport.LaneBulk].bytes == 0
	link.isScheduled = !isIdle
	return isIdle
}

// encryptBatch moves the next frames into the socket's pending bytes. It
// reports whether only bulk data is left.
func (o *outbox) encryptBatch(link *connection) (hasBulkLeft bool, err error) {
	scratch := plaintextPool.Get().(*[maxBatchSize]byte)
	defer plaintextPool.Put(scratch)
	o.mutex.Lock()
	link.hasWritten = true
	batch := o.appendLiveFrames(scratch[:0], link)
	liveSize, isLiveDrained := len(batch), link.lanes[transport.LaneLive].bytes == 0
	if isLiveDrained || link.isBulkDue() {
		batch = o.appendBulkFrames(batch, link)
	}
	hasBulk := link.lanes[transport.LaneBulk].bytes > 0
	o.mutex.Unlock()
	link.socket.limitUnsentBytes(hasBulk || len(batch)-liveSize > bulkChunkSize/4)
	link.peer.sentBytes.Add(uint64(len(batch)))
	for record := range slices.Chunk(batch, maxRecordSize) {
		if _, err := link.tls.Write(record); err != nil {
			return false, err
		}
	}
	return hasBulk && isLiveDrained, nil
}

func (o *outbox) appendLiveFrames(batch []byte, link *connection) []byte {
	live := &link.lanes[transport.LaneLive]
	if live.offset == 0 {
		for _, kind := range [...]frameType{framePing, framePong} {
			if link.pendingControls&(1<<kind) != 0 {
				batch = appendFrameHeader(batch, kind, 0)
			}
		}
		if link.pendingControls&(1<<frameRole) != 0 {
			batch = appendFrameHeader(batch, frameRole, int(link.sentRole.Load()))
		}
		link.pendingControls = 0
	}
	for live.messages.length > 0 && len(batch)+frameHeaderSize < maxBatchSize && !link.isBulkDue() {
		if live.offset == 0 {
			if link.lanes[transport.LaneBulk].bytes > 0 {
				link.overtakingBytes += frameHeaderSize + len(live.messages.getFront().data)
			}
			batch = appendFrameHeader(batch, frameLive, len(live.messages.getFront().data))
		}
		batch = o.appendMessageBytes(batch, link, transport.LaneLive, maxBatchSize-len(batch))
	}
	return batch
}

func (o *outbox) appendBulkFrames(batch []byte, link *connection) []byte {
	bulk := &link.lanes[transport.LaneBulk]
	limit := min(len(batch)+frameHeaderSize+bulkChunkSize, maxBatchSize)
	for bulk.messages.length > 0 {
		size := len(bulk.messages.getFront().data)
		if len(batch)+frameHeaderSize+min(size-bulk.offset, bulkChunkSize) > limit {
			break
		}
		if bulk.offset == 0 {
			batch = appendFrameHeader(batch, frameBulkStart, size)
		} else {
			batch = appendFrameHeader(batch, frameBulkChunk, 0)
		}
		batch = o.appendMessageBytes(batch, link, transport.LaneBulk, bulkChunkSize)
		link.overtakingBytes = 0
	}
	return batch
}

// appendMessageBytes appends up to limit bytes of the lane's first message, and dequeues it after its last byte.
func (o *outbox) appendMessageBytes(batch []byte, link *connection, lane transport.Lane, limit int) []byte {
	source := &link.lanes[lane]
	message := source.messages.getFront().data
	end := min(len(message), source.offset+limit)
	batch = append(batch, message[source.offset:end]...)
	source.offset = end
	if end == len(message) {
		source.offset = 0
		o.releaseMessage(link, lane, source.messages.popFront().data)
	}
	return batch
}
