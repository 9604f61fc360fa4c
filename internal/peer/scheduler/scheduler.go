// Package scheduler decides when a node responds to a request. Messages that the
// node sends on its own initiative, such as units and shards, bypass it.
//
// A response waits as a function, so it holds no memory and is never stale. It is built when:
//  1. the token buckets of its class and of its peer in that class have no deficit, or the
//     spare bucket of the class can pay for the peer;
//  2. the connection to its peer has few unsent bytes;
//  3. the recent responses of its class and of all higher ones have few unsent bytes (window.go).
//
// In each class, start-time fair queueing selects the less served of the validators and the
// observers, and then the least served peer of that group.
package scheduler

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/tokenbucket"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// NoDeadline is the deadline of a class without queued responses.
const NoDeadline time.Duration = math.MaxInt64

// DiskReadCost is the extraCost of a Builder for one small read of a file.
const DiskReadCost = 256

const (
	// maxQueuedPerPeer limits the responses of one class that wait for one peer.
	maxQueuedPerPeer = 24
	// maxRefillWait is the longest wait for a peer's tokens that does not lead to a refusal.
	maxRefillWait = 50 * time.Millisecond
	// One call of SendResponses ends at either of these limits, so that its goroutine can do other work.
	maxResponsesPerCall = 32
	maxCostPerCall      = 4 << 20
	// The transport does not signal that bytes were sent, so the scheduler polls it.
	// The interval is half of the wait so far, within these limits.
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = time.Second
)

// Uplink is the part of transport.Transport that the scheduler reads.
type Uplink interface {
	IsConnected(peer transport.PeerID) bool
	GetUnsentBytes(peer transport.PeerID) int
}

// Builder returns a response of about maxBytes at most, or nil. extraCost is
// charged beside its bytes. A builder may call EnqueueResponse.
type Builder func(maxBytes int) (message []byte, extraCost int)

// Stats describes one class.
type Stats struct {
	QueuedCount                        int
	SentCount, SentBytes, RefusedCount uint64
}

type peerQueue struct {
	*reader
	bucket    *tokenbucket.Bucket
	builders  []Builder
	sentBytes uint64
	// startTag is the virtual time of the next response. It grows by cost divided by rate.
	startTag time.Duration
	// isBlocked is set, since blockedAt, while the connection has too many unsent bytes.
	isBlocked         bool
	blockedAt, pollAt time.Duration
}

type groupState struct {
	// virtualTime is the start tag of the last response.
	virtualTime time.Duration
	servedCost  int64
}

type classState struct {
	// payer is the class whose token buckets are charged, usually this one.
	payer         *classState
	limits        *limits
	bucket, spare tokenbucket.Bucket
	peerRates     []int64
	// minRate is limits.chainRateFactor times the argument of SetChainRate.
	minRate int64
	// queues has one entry for each peer that ever sent a request. The transport bounds the peer ids.
	queues map[transport.PeerID]*peerQueue
	// waiting lists the queues that are not empty.
	waiting []*peerQueue
	groups  [groupCount]groupState
	stats   Stats
}

// Scheduler holds the responses of one node. It is safe for concurrent use,
// and holds no lock while a builder runs.
type Scheduler struct {
	uplink Uplink

	mutex   sync.Mutex
	classes [ClassCount]classState
	readers map[transport.PeerID]*reader
	window  window
}

// New returns an idle scheduler. weights is indexed by peer; other peers have weight 0.
func New(weights []chain.Weight, uplink Uplink) *Scheduler {
	s := &Scheduler{
		uplink: uplink, readers: map[transport.PeerID]*reader{}, window: window{uplink: uplink},
	}
	for class := range s.classes {
		limits := &classLimits[class]
		rate := limits.computeRate(len(weights))
		s.classes[class] = classState{
			payer: &s.classes[class], limits: limits, bucket: tokenbucket.New(rate, rate/2),
			spare:     tokenbucket.New(limits.spareBytesPerSecond, limits.spareBurstBytes),
			peerRates: tokenbucket.DivideRate(rate, weights),
			queues:    map[transport.PeerID]*peerQueue{},
		}
	}
	s.classes[ClassStoredPayload].payer = &s.classes[ClassFetch]
	return s
}

// SetWeights replaces the weights of New.
func (s *Scheduler) SetWeights(weights []chain.Weight) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range s.classes {
		state := &s.classes[class]
		rate := state.limits.computeRate(len(weights))
		state.bucket, state.peerRates = tokenbucket.New(max(rate, state.minRate), rate/2), tokenbucket.DivideRate(rate, weights)
		for peer, queue := range state.queues {
			if int(peer) < len(weights) && state.payer == state {
				*queue.bucket = state.newPeerBucket(peer)
			}
		}
	}
}

// SetChainRate gives the bytes per second by which the chain grows. Under fixed limits no peer could gain on a faster one.
func (s *Scheduler) SetChainRate(now time.Duration, bytesPerSecond int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range s.classes {
		if state := &s.classes[class]; state.limits.chainRateFactor != 0 && state.payer == state {
			state.minRate = state.limits.chainRateFactor * bytesPerSecond
			state.bucket.SetRate(now, max(state.limits.computeRate(len(state.peerRates)), state.minRate))
			for peer, queue := range state.queues {
				queue.bucket.SetRate(now, state.getPeerRate(peer))
			}
		}
	}
}

// getBasePeerRate is getPeerRate for an idle chain.
func (c *classState) getBasePeerRate(peer transport.PeerID) int64 {
	if int(peer) < len(c.peerRates) {
		return max(c.limits.minPeerBytesPerSecond, c.peerRates[peer])
	}
	return c.limits.minPeerBytesPerSecond
}

func (c *classState) getPeerRate(peer transport.PeerID) int64 {
	baseRate := c.getBasePeerRate(peer)
	if c.limits.allowsSolePeer {
		return max(baseRate, c.minRate)
	}
	return max(baseRate, baseRate*c.minRate/c.limits.computeRate(len(c.peerRates)))
}

func (c *classState) newPeerBucket(peer transport.PeerID) tokenbucket.Bucket {
	return tokenbucket.New(c.getPeerRate(peer), max(c.getBasePeerRate(peer), c.limits.minPeerBurstBytes))
}

// SetRoundTripFunc lets the scheduler tell a distant peer from one that reads slowly. Call it before any other method.
func (s *Scheduler) SetRoundTripFunc(measureRoundTrip func(transport.PeerID) (roundTrip time.Duration, isKnown bool)) {
	s.window.measureRoundTrip = measureRoundTrip
}

// getQueue returns the queue of peer in state, which it creates at the first call.
func (s *Scheduler) getQueue(state *classState, peer transport.PeerID) *peerQueue {
	if queue := state.queues[peer]; queue != nil {
		return queue
	}
	kind := readerKind{group: groupObservers}
	if int(peer) < len(state.peerRates) {
		kind.group = groupValidators
	}
	if s.readers[peer] == nil {
		s.readers[peer] = &reader{readerKind: kind, peer: peer}
	}
	queue := &peerQueue{reader: s.readers[peer]}
	if state.payer == state {
		queue.bucket = new(state.newPeerBucket(peer))
	} else {
		queue.bucket = s.getQueue(state.payer, peer).bucket
	}
	state.queues[peer] = queue
	return queue
}

// selectBucket returns the bucket that pays for the next response of queue.
func (c *classState) selectBucket(now time.Duration, queue *peerQueue) *tokenbucket.Bucket {
	if queue.bucket.GetRefillTime(0) > now && c.payer.spare.CountTokens(now) >= int64(c.limits.maxResponseBytes) {
		return &c.payer.spare
	}
	return queue.bucket
}

// hasPrecedence reports whether queue is served before other.
func (c *classState) hasPrecedence(queue, other *peerQueue) bool {
	if queue.group != other.group {
		return c.groups[queue.group].servedCost < c.groups[other.group].servedCost
	}
	return queue.startTag < other.startTag
}

// EnqueueResponse queues a response and returns 0, or refuses it and returns the time after
// which peer may retry. The queue of a peer is discarded if it is found disconnected.
func (s *Scheduler) EnqueueResponse(
	now time.Duration, peer transport.PeerID, class Class, build Builder,
) (retryAfter time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	queue := s.getQueue(state, peer)
	refillWait := state.selectBucket(now, queue).GetRefillTime(0) - now
	if refillWait > maxRefillWait || len(queue.builders) == maxQueuedPerPeer {
		state.stats.RefusedCount++
		return max(refillWait, maxRefillWait)
	}
	if len(queue.builders) == 0 {
		// A peer that was idle precedes the busy ones of the current turn.
		queue.startTag = max(queue.startTag, state.groups[queue.group].virtualTime-1)
		state.waiting = append(state.waiting, queue)
	}
	queue.builders = append(queue.builders, build)
	state.stats.QueuedCount++
	return 0
}

// SendResponses builds the responses of class that can be sent now, on the calling
// goroutine, and passes each to send. It returns the time of the next call.
func (s *Scheduler) SendResponses(
	now time.Duration, class Class, send func(peer transport.PeerID, message []byte),
) time.Duration {
	for count, cost := 0, int64(0); count < maxResponsesPerCall && cost < maxCostPerCall; count++ {
		s.mutex.Lock()
		queue, deadline := s.selectQueue(now, class)
		if queue == nil {
			s.mutex.Unlock()
			return deadline
		}
		build, maxBytes := s.classes[class].takeBuilder(now, queue)
		s.mutex.Unlock()
		message, extraCost := build(maxBytes)
		if message != nil {
			send(queue.peer, message)
		}
		cost += s.chargeResponse(now, class, queue, len(message), extraCost)
	}
	return now
}

// selectQueue returns the queue whose response is next, or nil and the time of the next attempt.
func (s *Scheduler) selectQueue(now time.Duration, class Class) (*peerQueue, time.Duration) {
	state := &s.classes[class]
	// The window is full for blockedKinds.
	var blockedKinds []readerKind
	for {
		var next *peerQueue
		deadline := NoDeadline
		for _, queue := range state.waiting {
			readyAt := max(state.payer.bucket.GetRefillTime(0), state.selectBucket(now, queue).GetRefillTime(0), queue.pollAt)
			if slices.Contains(blockedKinds, queue.readerKind) {
				readyAt = max(readyAt, now+minPollInterval)
			}
			if readyAt > now {
				deadline = min(deadline, readyAt)
			} else if next == nil || state.hasPrecedence(queue, next) {
				next = queue
			}
		}
		switch {
		case next == nil:
			return nil, deadline
		case !s.uplink.IsConnected(next.peer):
			state.removeBuilders(next, len(next.builders))
		case s.window.isFull(now, class, next.reader):
			blockedKinds = append(blockedKinds, next.readerKind)
		case s.uplink.GetUnsentBytes(next.peer) > state.limits.maxPeerUnsentBytes:
			next.schedulePoll(now)
		default:
			return next, 0
		}
	}
}

func (q *peerQueue) schedulePoll(now time.Duration) {
	if !q.isBlocked {
		q.isBlocked, q.blockedAt = true, now
	}
	q.pollAt = now + min(max((now-q.blockedAt)/2, minPollInterval), maxPollInterval)
}

func (c *classState) removeBuilders(queue *peerQueue, count int) {
	c.stats.QueuedCount -= count
	queue.builders = slices.Delete(queue.builders, 0, count)
	queue.isBlocked = false
	if len(queue.builders) == 0 {
		c.waiting = slices.DeleteFunc(c.waiting, func(other *peerQueue) bool { return other == queue })
	}
}

func (c *classState) takeBuilder(now time.Duration, queue *peerQueue) (build Builder, maxBytes int) {
	build = queue.builders[0]
	c.removeBuilders(queue, 1)
	c.groups[queue.group].virtualTime = max(c.groups[queue.group].virtualTime, queue.startTag)
	tokenCount := int(c.selectBucket(now, queue).CountTokens(now))
	return build, min(max(tokenCount, c.limits.minResponseBytes), c.limits.maxResponseBytes)
}

// chargeResponse returns the cost of a response of size bytes.
func (s *Scheduler) chargeResponse(now time.Duration, class Class, queue *peerQueue, size, extraCost int) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	cost := int64(size + extraCost + state.limits.requestCost)
	state.payer.bucket.TakeTokens(now, cost)
	state.selectBucket(now, queue).TakeTokens(now, cost)
	queue.startTag += queue.bucket.ComputeRefillDuration(cost)
	// A group that did not use its turns keeps only the next one.
	for index := range state.groups {
		state.groups[index].servedCost = max(state.groups[index].servedCost, state.groups[queue.group].servedCost)
	}
	state.groups[queue.group].servedCost += cost
	if size != 0 {
		queue.sentBytes += uint64(size)
		state.stats.SentCount++
		state.stats.SentBytes += uint64(size)
		s.window.recordResponse(now, queue.reader, class, size)
	}
	return cost
}

// AllowsRefusal reports whether a refusal of class may be sent to peer. Refusals
// bypass the scheduler, so they would otherwise fill the send queue of a peer that does not read.
func (s *Scheduler) AllowsRefusal(peer transport.PeerID, class Class) bool {
	return s.uplink.GetUnsentBytes(peer) <= classLimits[class].maxPeerUnsentBytes
}

// GetUsage returns the used fraction of the token bucket of peer in class.
func (s *Scheduler) GetUsage(now time.Duration, peer transport.PeerID, class Class) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue := s.classes[class].queues[peer]; queue != nil {
		return queue.bucket.GetUsage(now)
	}
	return 0
}

// GetSentBytes returns the size of all responses of class to peer.
func (s *Scheduler) GetSentBytes(peer transport.PeerID, class Class) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue := s.classes[class].queues[peer]; queue != nil {
		return queue.sentBytes
	}
	return 0
}

// GetStats returns the totals of class.
func (s *Scheduler) GetStats(class Class) Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.classes[class].stats
}
