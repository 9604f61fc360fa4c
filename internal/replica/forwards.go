package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// kindForwardReceipt is followed by the size of an observer's batch (4) and, if the
	// validator lacked space for any entries, a bitmap of those.
	kindForwardReceipt = transport.FirstOptionalKind + 3

	// observerForwardInterval is the time between an observer's searches for entries to forward.
	observerForwardInterval = 20 * time.Millisecond
	// maxUnacknowledgedBytes limits the batches without a receipt on one connection, behind which requests for blocks wait.
	maxUnacknowledgedBytes = 64 << 10
	// receiptTimeout keeps the batches to a validator that sends no receipt below an observer's share of its read limit.
	receiptTimeout = time.Second
	// maxReceiptTimeout applies instead while the batch may still be in the send queue.
	maxReceiptTimeout = 10 * time.Second
	// For slowLinkDuration after a batch was unsent for backlogWindow, the unsent batches of
	// its connection are limited to minBacklogBytes plus what it has transmitted in about backlogWindow.
	slowLinkDuration = time.Minute
	minBacklogBytes  = 4 << 10
	backlogWindow    = 500 * time.Millisecond
	// refusalDelay is the pause of the batches to a validator that lacked space.
	refusalDelay = 50 * time.Millisecond
	// The time until an unexecuted entry goes to another validator starts at twice meanWait, and doubles, within these limits.
	minRepeatDelay, maxRepeatDelay = 500 * time.Millisecond, 4 * time.Second

	// followerForwardInterval is the least time between the forwards of a validator outside the live rounds.
	followerForwardInterval = 100 * time.Millisecond
)

// A node outside the live rounds passes its clients' entries to validators, which become their entry nodes too. An observer:
//
//  1. sends each entry once, to its preferred validator, or to another if that connection has no space;
//  2. sends an entry again if a receipt says that the validator lacked space;
//  3. sends an entry again, and changes the preferred validator, if it gets no receipt or stays unexecuted;
//  4. avoids the validators that are catching up or lack a quorum, while it has another;
//  5. sends an entry again if its recipient becomes one of those, or the connection ends, since a restart empties a pool.
type forwardState struct {
	nextAt time.Duration
	// preferredPeer has been the first recipient since preferredAt.
	preferredPeer  chain.ValidatorIndex
	preferredAt    time.Duration
	sentEntries    map[chain.Hash]*sentEntry
	unacknowledged []sentBatch
	// slowUntil is the end of slowLinkDuration for each validator.
	slowUntil      map[chain.ValidatorIndex]time.Duration
	recentForwards map[chain.ValidatorIndex]decayingByteCount
	// meanWait is a moving average of the time from the first forward of an entry until it leaves the pool.
	meanWait time.Duration
}

// decayingByteCount is a sum that decays with the time constant backlogWindow.
type decayingByteCount struct {
	byteCount int
	updatedAt time.Duration
}

func (c decayingByteCount) getByteCount(now time.Duration) int {
	return int(float64(c.byteCount) * math.Exp(-float64(now-c.updatedAt)/float64(backlogWindow)))
}

type sentEntry struct {
	firstSentAt, repeatAt, repeatDelay time.Duration
	// seenAt is the time of the last search that found the entry in the pool.
	seenAt time.Duration
	// recipient got the entry last, over the connection with that generation.
	recipient  chain.ValidatorIndex
	generation uint64
	isDue      bool
}

type sentBatch struct {
	peer chain.ValidatorIndex
	// size is the part of maxUnacknowledgedBytes that the batch occupies until expiresAt.
	size      int
	expiresAt time.Duration
	ids       []chain.Hash
}

func (r *Replica) forwardPending() {
	switch {
	case !r.config.Application.HasPending():
		r.forgetEntries(func(*sentEntry) bool { return true })
		return
	case r.now < r.forwards.nextAt:
	case !r.isFollower():
		r.forwards.nextAt = r.now + followerForwardInterval
		r.forwardDueEntries()
	default:
		r.forwards.nextAt = r.now + observerForwardInterval
		r.forwardDueEntries()
	}
	r.hasReached(r.forwards.nextAt)
}

// listRecipients returns the connected validators in a random order.
func (r *Replica) listRecipients() (peers []chain.ValidatorIndex) {
	for index := range r.validators.Len() {
		if peer := chain.ValidatorIndex(index); r.isReachable(peer) && (!r.isValidator || peer != r.self) {
			peers = append(peers, peer)
		}
	}
	r.random.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers
}

func (r *Replica) forwardDueEntries() {
	if r.forwards.recentForwards == nil {
		r.forwards.recentForwards, r.forwards.slowUntil = map[chain.ValidatorIndex]decayingByteCount{}, map[chain.ValidatorIndex]time.Duration{}
	}
	peers := r.listRecipients()
	if len(peers) == 0 {
		return
	}
	peers = r.excludePeersOutOfService(peers)
	index := slices.Index(peers, r.forwards.preferredPeer)
	lacksReceipt, hasOverdue := r.expireBatches(), r.markDueEntries(peers)
	mustChange := (lacksReceipt || hasOverdue) && r.now >= r.forwards.preferredAt+minRepeatDelay
	if index < 0 || r.forwards.preferredAt == 0 {
		index, r.forwards.preferredAt = 0, r.now
	} else if mustChange {
		index, r.forwards.preferredAt = (index+1)%len(peers), r.now
	}
	peers[0], peers[index] = peers[index], peers[0]
	r.forwards.preferredPeer = peers[0]
	for _, peer := range peers {
		if isComplete := r.sendDueEntries(peer); isComplete {
			return
		}
	}
}

// excludePeersOutOfService returns an observer's peers without those that are catching up or lack a
// quorum, unless all do.
func (r *Replica) excludePeersOutOfService(peers []chain.ValidatorIndex) []chain.ValidatorIndex {
	if !r.isFollower() {
		return peers
	}
	usablePeers := slices.DeleteFunc(slices.Clone(peers), func(peer chain.ValidatorIndex) bool {
		return r.catchUp.IsPeerOutOfService(transport.PeerID(peer))
	})
	if len(usablePeers) == 0 {
		return peers
	}
	return usablePeers
}

// markDueEntries forgets the entries that have left the pool, and marks those that have reached their repeatAt or
// were not sent over a current connection to one of peers. It reports whether there is one of the first kind.
func (r *Replica) markDueEntries(peers []chain.ValidatorIndex) (hasOverdue bool) {
	if len(r.forwards.sentEntries) == 0 {
		r.forwards.sentEntries = map[chain.Hash]*sentEntry{}
		return false
	}
	generations := make(map[chain.ValidatorIndex]uint64, len(peers))
	for _, peer := range peers {
		generations[peer] = r.config.Connections.GetConnectionGeneration(transport.PeerID(peer))
	}
	r.config.Application.CollectSelected(0, func(id chain.Hash) bool {
		if sent := r.forwards.sentEntries[id]; sent != nil {
			generation, isUsable := generations[sent.recipient]
			sent.seenAt, hasOverdue = r.now, hasOverdue || r.now >= sent.repeatAt
			sent.isDue = sent.isDue || r.now >= sent.repeatAt || !isUsable || generation != sent.generation
		}
		return false
	})
	r.forgetEntries(func(sent *sentEntry) bool { return sent.seenAt != r.now })
	return hasOverdue
}

// forgetEntries removes the entries that have left the pool, and updates meanWait.
func (r *Replica) forgetEntries(hasLeft func(*sentEntry) bool) {
	var count, totalWait time.Duration
	for id, sent := range r.forwards.sentEntries {
		if hasLeft(sent) {
			count, totalWait = count+1, totalWait+min(r.now-sent.firstSentAt, maxRepeatDelay)
			delete(r.forwards.sentEntries, id)
		}
	}
	if count != 0 {
		r.forwards.meanWait += (totalWait/count - r.forwards.meanWait) / 8
	}
}

// expireBatches marks the entries of the batches that have got no receipt in time,
// and reports whether such a batch went to the preferred validator.
func (r *Replica) expireBatches() (lacksReceipt bool) {
	r.forwards.unacknowledged = slices.DeleteFunc(r.forwards.unacknowledged, func(batch sentBatch) bool {
		if !r.hasBatchExpired(batch) {
			return false
		}
		for _, id := range batch.ids {
			if sent := r.forwards.sentEntries[id]; sent != nil && sent.recipient == batch.peer {
				sent.isDue, lacksReceipt = true, lacksReceipt || batch.peer == r.forwards.preferredPeer
			}
		}
		return true
	})
	return lacksReceipt
}

func (r *Replica) hasBatchExpired(batch sentBatch) bool {
	if r.now < batch.expiresAt {
		return false
	}
	return batch.ids == nil || r.now >= batch.expiresAt-receiptTimeout+maxReceiptTimeout ||
		r.config.Transport.GetUnsentBytes(transport.PeerID(batch.peer)) < batch.size
}

// computeBatchLimit returns the maximum size of the next batch to peer, or 0 if its connection has too little space.
func (r *Replica) computeBatchLimit(peer chain.ValidatorIndex) int {
	var unacknowledgedBytes, recentBytes int
	for _, batch := range r.forwards.unacknowledged {
		if batch.peer == peer {
			unacknowledgedBytes += batch.size
			if batch.ids == nil || r.now < batch.expiresAt-receiptTimeout+backlogWindow {
				recentBytes += batch.size
			}
		}
	}
	// A backlog of other messages alone does not stop the batches.
	unsentBytes := min(unacknowledgedBytes, r.config.Transport.GetUnsentBytes(transport.PeerID(peer)))
	if unsentBytes > recentBytes+minBacklogBytes {
		r.forwards.slowUntil[peer] = r.now + slowLinkDuration
	}
	windowSpace, backlogSpace := maxUnacknowledgedBytes-unacknowledgedBytes, maxUnacknowledgedBytes
	if r.now < r.forwards.slowUntil[peer] {
		transmittedBytes := max(r.forwards.recentForwards[peer].getByteCount(r.now)-unsentBytes, 0)
		backlogSpace = minBacklogBytes + transmittedBytes - unsentBytes
	}
	if windowSpace < maxUnacknowledgedBytes/4 || backlogSpace < minBacklogBytes/2 {
		return 0
	}
	return min(windowSpace, backlogSpace)
}

// sendDueEntries sends one batch to peer, if its connection has space. It returns false if entries may be left.
func (r *Replica) sendDueEntries(peer chain.ValidatorIndex) (isComplete bool) {
	maxBytes := r.computeBatchLimit(peer)
	if maxBytes == 0 {
		return false
	}
	entries, ids := r.config.Application.CollectSelected(maxBytes, func(id chain.Hash) bool {
		sent := r.forwards.sentEntries[id]
		return sent == nil || sent.isDue
	})
	if len(ids) == 0 {
		return true
	}
	generation := r.config.Connections.GetConnectionGeneration(transport.PeerID(peer))
	for _, id := range ids {
		sent := r.forwards.sentEntries[id]
		if sent == nil {
			sent = &sentEntry{firstSentAt: r.now, repeatDelay: r.forwards.meanWait}
			r.forwards.sentEntries[id] = sent
		}
		sent.recipient, sent.generation = peer, generation
		// A refusal does not postpone the change of the validator.
		if sent.isDue = false; r.now >= sent.repeatAt {
			sent.repeatDelay = min(max(2*sent.repeatDelay, minRepeatDelay), maxRepeatDelay)
			sent.repeatAt = r.now + sent.repeatDelay
		}
	}
	if !r.isFollower() {
		r.sendEncoded(peer, append([]byte{kindRelayedEntries}, entries...))
	} else {
		r.sendMessage(peer, r.era, &wire.Forward{Entries: entries})
	}
	r.forwards.unacknowledged = append(r.forwards.unacknowledged, sentBatch{peer, len(entries), r.now + receiptTimeout, ids})
	r.forwards.recentForwards[peer] = decayingByteCount{r.forwards.recentForwards[peer].getByteCount(r.now) + len(entries), r.now}
	return len(entries) < maxBytes/2
}

// admitForwardedEntries treats entries as client submissions. It drops them, without a receipt,
// unless the core runs or the node is an observer or standby in service.
func (r *Replica) admitForwardedEntries(peer transport.PeerID, entries []byte) {
	pool, peers := r.config.Application, r.config.Transport
	// While the batch waits, its sender may be penalized, and another observer may take the slot.
	connections := r.config.Connections
	generation := connections.GetConnectionGeneration(peer)
	isClosed := func() bool { return connections.GetConnectionGeneration(peer) != generation }
	admitBatch := func() {
		if isClosed() {
			return
		}
		err := pool.AdmitForward(peer, entries)
		if isClosed() {
			return
		}
		if refusal, isFull := errors.AsType[*application.PoolFullError](err); isFull {
			peers.Send(peer, transport.LaneBulk, encodeForwardReceipt(len(entries), refusal.IsRefused...))
		} else if err == nil {
			peers.Send(peer, transport.LaneBulk, encodeForwardReceipt(len(entries)))
		} else {
			peers.Penalize(peer, err)
		}
	}
	if r.isRunning || r.isFollower() && r.reads.isInService.Load() {
		r.config.QueueObserverWork(len(entries), admitBatch)
	}
}

func encodeForwardReceipt(size int, isRefused ...bool) []byte {
	bitmap := make([]byte, (len(isRefused)+7)/8)
	for index := range isRefused {
		if isRefused[index] {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return append(binary.BigEndian.AppendUint32([]byte{kindForwardReceipt}, uint32(size)), bitmap...)
}

func (r *Replica) handleForwardReceipt(peer transport.PeerID, encoded []byte) {
	reader := codec.NewReader(encoded[1:])
	size := int(reader.ReadUint32())
	bitmap, err := reader.ReadBytes(reader.Len()), reader.Finish()
	index := slices.IndexFunc(r.forwards.unacknowledged, func(batch sentBatch) bool {
		return transport.PeerID(batch.peer) == peer && batch.size == size && batch.ids != nil
	})
	switch {
	case err != nil:
		r.penalizePeer(peer, fmt.Errorf("receipt of a forward: %w", err))
	case index < 0:
	case len(bitmap) != 0:
		batch := &r.forwards.unacknowledged[index]
		for position, id := range batch.ids[:min(len(batch.ids), 8*len(bitmap))] {
			if sent := r.forwards.sentEntries[id]; sent != nil && bitmap[position/8]&(1<<(position%8)) != 0 {
				sent.isDue = true
			}
		}
		*batch = sentBatch{peer: batch.peer, size: maxUnacknowledgedBytes, expiresAt: r.now + refusalDelay}
	default:
		r.forwards.unacknowledged = slices.Delete(r.forwards.unacknowledged, index, index+1)
	}
}

// isForwardOutdated reports whether a validator that forwards in era must catch up first, which expires the entries
// that it holds for observers.
func (r *Replica) isForwardOutdated(era chain.Era) bool {
	const maxRoundLag = 512
	maxEraLag := max(2, maxRoundLag/chain.Era(r.config.Network.Parameters.EraRounds))
	return r.era > maxEraLag && era < r.era-maxEraLag
}
