package mesh

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// inboxLimit is the level at which one peer's queue in an Inbox is full. A
// queue below it takes one more message of any size.
type inboxLimit struct{ bytes, count int }

var (
	liveInboxLimit    = inboxLimit{bytes: 128 << 10, count: 256}
	bulkInboxLimit    = inboxLimit{bytes: 4 * transport.MaxMessageSize, count: 64}
	requestInboxLimit = inboxLimit{bytes: 32 << 10, count: 64}
)

// Message is one received message, or a notification.
type Message struct {
	Peer transport.PeerID
	// Data is nil in the notification that a new connection to Peer exists.
	// Otherwise it is not empty, and the receiver owns it.
	Data []byte
}

type inboxEntry struct {
	data []byte
	// pool, if not nil, is charged for data until the entry leaves the queue.
	pool *memoryPool
}

type peerQueue struct {
	entries queue[inboxEntry]
	bytes   int
	// isListed is true while the peer is in Inbox.readyPeers.
	isListed bool
	// spaceSignal, if not nil, is closed when the queue is no longer full.
	spaceSignal chan struct{}
}

// Inbox holds received messages in one bounded queue per peer, and delivers
// them round-robin: a peer's backlog delays another peer by at most one message.
type Inbox struct {
	limit  inboxLimit
	signal chan struct{}

	mutex sync.Mutex
	// queues is indexed by PeerID. It has nil for a peer that has sent nothing.
	queues     []*peerQueue
	readyPeers queue[transport.PeerID]
	stats      InboxStats
}

// InboxStats describes one Inbox.
type InboxStats struct {
	QueuedCount, QueuedBytes int
	DroppedCount             uint64
}

func newInbox(limit inboxLimit, signal chan struct{}) *Inbox {
	return &Inbox{limit: limit, signal: signal}
}

// getQueue creates the queue of id at the first call. The caller holds i.mutex.
func (i *Inbox) getQueue(id transport.PeerID) *peerQueue {
	if missingCount := int(id) + 1 - len(i.queues); missingCount > 0 {
		i.queues = append(i.queues, make([]*peerQueue, missingCount)...)
	}
	if i.queues[id] == nil {
		i.queues[id] = new(peerQueue)
	}
	return i.queues[id]
}

// GetSignal returns a channel that is ready after a message has arrived.
// Mesh.Live and Mesh.Bulk share one channel.
func (i *Inbox) GetSignal() <-chan struct{} { return i.signal }

// Receive returns the oldest message of the next peer in turn, without waiting.
func (i *Inbox) Receive() (Message, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.readyPeers.length > 0 {
		id := i.readyPeers.popFront()
		source := i.getQueue(id)
		source.isListed = source.entries.length > 1
		if source.isListed {
			i.readyPeers.pushBack(id)
		}
		if source.entries.length > 0 {
			return Message{Peer: id, Data: i.popEntry(source)}, true
		}
	}
	return Message{}, false
}

// GetStats returns the totals over all peers.
func (i *Inbox) GetStats() InboxStats {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.stats
}

func (i *Inbox) isFull(source *peerQueue) bool {
	return source.bytes >= i.limit.bytes || source.entries.length >= i.limit.count
}

func (i *Inbox) popEntry(source *peerQueue) []byte {
	entry := source.entries.popFront()
	entry.pool.releaseBytes(len(entry.data))
	source.bytes -= len(entry.data)
	i.stats.QueuedCount--
	i.stats.QueuedBytes -= len(entry.data)
	if source.spaceSignal != nil && !i.isFull(source) {
		close(source.spaceSignal)
		source.spaceSignal = nil
	}
	return entry.data
}

func (i *Inbox) appendEntry(id transport.PeerID, entry inboxEntry) {
	source := i.getQueue(id)
	source.entries.pushBack(entry)
	source.bytes += len(entry.data)
	i.stats.QueuedCount++
	i.stats.QueuedBytes += len(entry.data)
	if !source.isListed {
		source.isListed = true
		i.readyPeers.pushBack(id)
	}
	sendSignal(i.signal)
}

// pushNotification queues the notification of a new connection, unless it is the peer's last entry already.
func (i *Inbox) pushNotification(id transport.PeerID) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if entries := &i.getQueue(id).entries; entries.length == 0 || entries.getBack().data != nil {
		i.appendEntry(id, inboxEntry{})
	}
}

// pushMessage queues entry. It drops it if the queue is full, or if link is no
// longer current, so that nothing is delivered after Penalize or Block.
func (i *Inbox) pushMessage(link *connection, entry inboxEntry) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if link.peer.connection.Load() != link || i.isFull(i.getQueue(link.peer.id)) {
		entry.pool.releaseBytes(len(entry.data))
		i.stats.DroppedCount++
		return
	}
	i.appendEntry(link.peer.id, entry)
}

// pushUnconnected queues data, which did not arrive on an established connection, unless the queue of id is full.
func (i *Inbox) pushUnconnected(id transport.PeerID, data []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isFull(i.getQueue(id)) {
		i.appendEntry(id, inboxEntry{data: data})
	}
}

// getSpaceSignal returns nil if the peer's queue has space, and otherwise a channel that is closed once it has.
func (i *Inbox) getSpaceSignal(id transport.PeerID) <-chan struct{} {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	source := i.getQueue(id)
	if source.spaceSignal == nil && i.isFull(source) {
		source.spaceSignal = make(chan struct{})
	}
	return source.spaceSignal
}

func (i *Inbox) discardMessages(id transport.PeerID) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for source := i.getQueue(id); source.entries.length > 0; {
		i.popEntry(source)
	}
}
