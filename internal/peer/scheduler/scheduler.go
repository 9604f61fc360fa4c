// Package scheduler decides when a node responds to a request. Messages that the
// node sends on its own initiative, such as units and shards, bypass it.
//
// A response waits as a function, so it holds no memory and is never stale. It is built when:
//  1. the token buckets of its class and of its peer in that class have no deficit, or the
//     spare bucket of the class can pay for the peer;
//  2. the connection to its peer has few unsent bytes;
//  3. the recent responses of its class and of all higher ones have few unsent bytes.
//
// Among the peers of one class, start-time fair queueing selects the least served.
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

const (
	// maxQueuedPerPeer limits the responses of one class that wait for one peer.
	maxQueuedPerPeer = 24
	// maxRefillWait is the longest wait for a peer's tokens that does not lead to a refusal.
	maxRefillWait = 50 * time.Millisecond
	// windowDuration is the time for which a response counts against the window of the uplink.
	// A peer that does not read then holds up only its own responses.
	windowDuration = 400 * time.Millisecond
	// minWindowedBytes is the size from which a response counts against that window.
	minWindowedBytes = 2 << 10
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
	peer     transport.PeerID
	bucket   tokenbucket.Bucket
	builders []Builder
	// startTag is the virtual time of the next response. It grows by cost divided by rate.
	startTag time.Duration
	// isBlocked is set, since blockedAt, while the connection has too many unsent bytes.
	isBlocked         bool
	blockedAt, pollAt time.Duration
}

type classState struct {
	limits        *limits
	bucket, spare tokenbucket.Bucket
	peerRates     []int64
	// queues has one entry for each peer that ever sent a request. The transport bounds the peer ids.
	queues map[transport.PeerID]*peerQueue
	// waiting lists the queues that are not empty.
	waiting []*peerQueue
	// virtualTime is the start tag of the last response.
	virtualTime time.Duration
	stats       Stats
}

type sentResponse struct {
	peer   transport.PeerID
	class  Class
	size   int
	sentAt time.Duration
}

// Scheduler holds the responses of one node. It is safe for concurrent use,
// and holds no lock while a builder runs.
type Scheduler struct {
	uplink Uplink

	mutex   sync.Mutex
	classes [ClassCount]classState
	// recent lists the responses of the last windowDuration that may have unsent bytes.
	recent []sentResponse
}

// New returns an idle scheduler. weights is indexed by peer; other peers have weight 0.
func New(weights []chain.Weight, uplink Uplink) *Scheduler {
	s := &Scheduler{uplink: uplink}
	for class := range s.classes {
		limits := &classLimits[class]
		rate := limits.computeRate(len(weights))
		s.classes[class] = classState{
			limits: limits, bucket: tokenbucket.New(rate, rate/2),
			spare:     tokenbucket.New(limits.spareBytesPerSecond, limits.spareBurstBytes),
			peerRates: tokenbucket.DivideRate(rate, weights),
			queues:    map[transport.PeerID]*peerQueue{},
		}
	}
	return s
}

func (c *classState) newQueue(peer transport.PeerID) *peerQueue {
	rate := c.limits.minPeerBytesPerSecond
	if int(peer) < len(c.peerRates) {
		rate = max(rate, c.peerRates[peer])
	}
	return &peerQueue{peer: peer, bucket: tokenbucket.New(rate, max(rate, c.limits.minPeerBurstBytes))}
}

// selectBucket returns the bucket that pays for the next response of queue.
func (c *classState) selectBucket(now time.Duration, queue *peerQueue) *tokenbucket.Bucket {
	if queue.bucket.GetRefillTime(0) > now && c.spare.CountTokens(now) >= int64(c.limits.maxResponseBytes) {
		return &c.spare
	}
	return &queue.bucket
}

// EnqueueResponse queues a response and returns 0, or refuses it and returns the time after
// which peer may retry. The queue of a peer is discarded if it is found disconnected.
func (s *Scheduler) EnqueueResponse(
	now time.Duration, peer transport.PeerID, class Class, build Builder,
) (retryAfter time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	queue := state.queues[peer]
	if queue == nil {
		queue = state.newQueue(peer)
		state.queues[peer] = queue
	}
	refillWait := state.selectBucket(now, queue).GetRefillTime(0) - now
	if refillWait > maxRefillWait || len(queue.builders) == maxQueuedPerPeer {
		state.stats.RefusedCount++
		return max(refillWait, maxRefillWait)
	}
	if len(queue.builders) == 0 {
		// A peer that was idle precedes the busy ones of the current turn.
		queue.startTag = max(queue.startTag, state.virtualTime-1)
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
	for {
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
		s.chargeResponse(queue, sentResponse{queue.peer, class, len(message), now}, extraCost)
	}
}

// selectQueue returns the queue whose response is next, or nil and the time of the next attempt.
func (s *Scheduler) selectQueue(now time.Duration, class Class) (*peerQueue, time.Duration) {
	state := &s.classes[class]
	for {
		var next *peerQueue
		deadline := NoDeadline
		for _, queue := range state.waiting {
			readyAt := max(state.bucket.GetRefillTime(0), state.selectBucket(now, queue).GetRefillTime(0), queue.pollAt)
			if readyAt > now {
				deadline = min(deadline, readyAt)
			} else if next == nil || queue.startTag < next.startTag {
				next = queue
			}
		}
		switch {
		case next == nil:
			return nil, deadline
		case !s.uplink.IsConnected(next.peer):
			state.removeBuilders(next, len(next.builders))
		case s.isWindowFull(now, class):
			return nil, now + minPollInterval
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

// isWindowFull reads the transport, which takes system calls, only if the recent responses could fill the window.
func (s *Scheduler) isWindowFull(now time.Duration, class Class) bool {
	exceedsWindow := func(getBytes func(sentResponse) int) bool {
		totalBytes := 0
		for _, sent := range s.recent {
			if sent.class <= class && now < sent.sentAt+windowDuration {
				totalBytes += getBytes(sent)
			}
		}
		return totalBytes >= classLimits[class].maxUnsentBytes
	}
	return exceedsWindow(func(sent sentResponse) int { return sent.size }) &&
		exceedsWindow(func(sent sentResponse) int { return min(sent.size, s.uplink.GetUnsentBytes(sent.peer)) })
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
	c.virtualTime = max(c.virtualTime, queue.startTag)
	tokenCount := int(c.selectBucket(now, queue).CountTokens(now))
	return build, min(max(tokenCount, c.limits.minResponseBytes), c.limits.maxResponseBytes)
}

func (s *Scheduler) chargeResponse(queue *peerQueue, sent sentResponse, extraCost int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[sent.class]
	cost := int64(sent.size + extraCost + state.limits.requestCost)
	state.bucket.TakeTokens(sent.sentAt, cost)
	state.selectBucket(sent.sentAt, queue).TakeTokens(sent.sentAt, cost)
	queue.startTag += queue.bucket.ComputeRefillDuration(cost)
	if sent.size == 0 {
		return
	}
	state.stats.SentCount++
	state.stats.SentBytes += uint64(sent.size)
	if sent.size >= minWindowedBytes {
		isExpired := func(old sentResponse) bool { return old.sentAt+windowDuration <= sent.sentAt }
		s.recent = append(slices.DeleteFunc(s.recent, isExpired), sent)
	}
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

// GetStats returns the totals of class.
func (s *Scheduler) GetStats(class Class) Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.classes[class].stats
}
