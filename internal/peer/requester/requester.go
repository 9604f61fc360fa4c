// Package requester decides when to send a request and to which peer. It retries
// and backs off; the caller encodes, sends and checks the messages. It is
// deterministic, and each kind of request has an instance of its own.
//
// Invariants:
//  1. A request has at most one attempt in flight. After its timeout the next
//     attempt starts, and a late response to an earlier one is still accepted.
//  2. At least every second attempt ignores what peers claim to hold, and all do for as long as those
//     make progress. Hostile peers get at most their share of those, by weight and past failures.
//  3. A peer contributes one sample to the timeout, and so do all attempts together that
//     the claims of a minority have attracted. So a minority cannot raise it.
package requester

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// NoDeadline is the deadline of a requester without requests.
const NoDeadline time.Duration = math.MaxInt64

// emptyResponsesPerDoubling is the number of empty responses that double the pause between attempts.
const emptyResponsesPerDoubling = 2

// Config describes one kind of request.
type Config struct {
	// Weights is indexed by peer. Requests go only to these peers.
	Weights []chain.Weight
	// IsUsable reports whether peer is connected and is not the node itself.
	IsUsable func(peer transport.PeerID) bool
	Random   *rand.Rand
	// MaxInFlight and MaxInFlightPerPeer limit the attempts that have not timed out.
	MaxInFlight, MaxInFlightPerPeer int
	// MinTimeout and MaxTimeout bound the timeout.
	MinTimeout, MaxTimeout time.Duration
	// MaxBackoff bounds every wait that grows by failures, not by measured response times. 0 means MaxTimeout.
	MaxBackoff time.Duration
	// HalvesStaleTimeout halves the timeout, down to MaxBackoff, whenever it expires without any response.
	// It may have been measured during a fault that has ended, and silent peers give no sample to correct it.
	// The next sample restores the measured value. Set it for requests that a round waits for, and not for
	// bulk transfers, whose repeats would fill a slow link (journal/decisions/flow-control.md).
	HalvesStaleTimeout bool
}

// Rank is what the caller knows of a peer's ability to respond to one request.
type Rank uint8

const (
	// RankExcluded is for a peer that must not get the request.
	RankExcluded Rank = iota
	// RankOther is for a peer that may hold the data.
	RankOther
	// RankHolder is for a peer that holds the data if it is honest.
	RankHolder
)

// Outcome classifies a response.
type Outcome uint8

const (
	// OutcomeComplete removes the request.
	OutcomeComplete Outcome = iota
	// OutcomePartial is progress. The next attempt is due at once.
	OutcomePartial
	// OutcomeEmpty is a response without usable data. The next attempt follows a pause.
	OutcomeEmpty
)

// Request is one message to send.
type Request[K comparable] struct {
	Key  K
	Peer transport.PeerID
	// Attempt is the number of earlier attempts since the last progress.
	Attempt int
	// TotalAttemptCount is the number of all earlier attempts.
	TotalAttemptCount int
}

// attempt is a message without a response.
type attempt struct {
	peer   transport.PeerID
	sentAt time.Duration
	// isRepeated is set if the response may belong to an earlier message, and so gives no sample.
	isRepeated bool
	// isAttracted is set if peer was drawn from holders most of which may be hostile.
	isAttracted bool
	// ignoresClaims is set if the holders had no preference.
	ignoresClaims bool
}

type requestState[K comparable] struct {
	key K
	// fixedPeer is the only recipient, or noPeer.
	fixedPeer transport.PeerID
	// attempts has at most one entry per peer. The last one is in flight if isInFlight is set.
	attempts   []attempt
	isInFlight bool
	// dueAt is the earliest time of the next attempt.
	dueAt time.Duration
	// attemptCount and emptyCount are reset by progress.
	attemptCount, emptyCount int
	totalAttemptCount        int
	// ignoresClaims applies to the next attempt.
	ignoresClaims bool
}

func (s *requestState[K]) findAttempt(peer transport.PeerID) int {
	return slices.IndexFunc(s.attempts, func(sent attempt) bool { return sent.peer == peer })
}

// Requester holds the open requests of one kind. It is not safe for concurrent use.
type Requester[K comparable] struct {
	config  Config
	peers   peerTable
	timeout timeoutEstimator
	// requests is in the order of addition, which is the order of priority.
	requests      []*requestState[K]
	requestsByKey map[K]*requestState[K]
	inFlightCount int
}

// New returns a requester without requests.
func New[K comparable](config Config) *Requester[K] {
	config.MaxBackoff = cmp.Or(config.MaxBackoff, config.MaxTimeout)
	return &Requester[K]{
		config:        config,
		peers:         peerTable{config: config, states: make([]peerState, len(config.Weights))},
		timeout:       newTimeoutEstimator(config),
		requestsByKey: map[K]*requestState[K]{},
	}
}

// SetWeights replaces Config.Weights by a list that is at least as long.
func (r *Requester[K]) SetWeights(weights []chain.Weight) {
	r.config.Weights, r.peers.config.Weights, r.timeout.config.Weights = weights, weights, weights
	r.peers.states = append(r.peers.states, make([]peerState, len(weights)-len(r.peers.states))...)
}

// AddRequest opens a request for any peer, unless one with key is open.
// Its first attempt is due at notBefore.
func (r *Requester[K]) AddRequest(key K, notBefore time.Duration) {
	r.AddRequestTo(key, noPeer, notBefore)
}

// AddRequestTo is AddRequest for a request that only peer can respond to.
func (r *Requester[K]) AddRequestTo(key K, peer transport.PeerID, notBefore time.Duration) {
	if r.HasRequest(key) {
		return
	}
	state := &requestState[K]{key: key, fixedPeer: peer, dueAt: notBefore}
	r.requests = append(r.requests, state)
	r.requestsByKey[key] = state
}

// HasRequest reports whether the request with key is open.
func (r *Requester[K]) HasRequest(key K) bool { return r.requestsByKey[key] != nil }

// CountRequests returns the number of open requests.
func (r *Requester[K]) CountRequests() int { return len(r.requests) }

// RemoveRequest closes the request with key, if it is open. Its responses are no longer awaited.
func (r *Requester[K]) RemoveRequest(key K) {
	if r.HasRequest(key) {
		r.RemoveRequests(func(other K) bool { return other == key })
	}
}

// RemoveRequests closes the requests whose key matches.
func (r *Requester[K]) RemoveRequests(matches func(K) bool) {
	r.requests = slices.DeleteFunc(r.requests, func(state *requestState[K]) bool {
		if !matches(state.key) {
			return false
		}
		r.endFlight(state)
		delete(r.requestsByKey, state.key)
		return true
	})
}

// GetTimeout returns the time after which an attempt counts as failed.
func (r *Requester[K]) GetTimeout() time.Duration { return r.timeout.value }

// SetMinTimeout replaces Config.MinTimeout, within the configured bounds.
func (r *Requester[K]) SetMinTimeout(minTimeout time.Duration) {
	r.timeout.config.MinTimeout = min(max(minTimeout, r.config.MinTimeout), r.config.MaxTimeout)
	r.timeout.value = max(r.timeout.value, r.timeout.config.MinTimeout)
}

// TakeDueRequests returns the messages to send now, and the time of the next call. It must
// also be called after any other change. getRank may be nil if all peers have RankOther.
func (r *Requester[K]) TakeDueRequests(
	now time.Duration, getRank func(K, transport.PeerID) Rank,
) (requests []Request[K], deadline time.Duration) {
	r.expireAttempts(now)
	deadline = NoDeadline
	lacksPeer := false
	for _, state := range r.requests {
		hasCapacity := r.inFlightCount < r.config.MaxInFlight
		if !state.isInFlight && state.dueAt <= now && hasCapacity {
			peer, isAttracted := r.choosePeer(now, state, getRank)
			if peer == noPeer {
				lacksPeer = true
				continue
			}
			requests = append(requests, Request[K]{state.key, peer, state.attemptCount, state.totalAttemptCount})
			r.startAttempt(state, attempt{peer: peer, sentAt: now, isAttracted: isAttracted})
		}
		if state.isInFlight {
			deadline = min(deadline, state.attempts[len(state.attempts)-1].sentAt+r.timeout.value)
		} else if state.dueAt > now {
			deadline = min(deadline, state.dueAt)
		}
	}
	if lacksPeer {
		deadline = min(deadline, r.peers.getNextRetryTime(now))
	}
	return requests, deadline
}

func (r *Requester[K]) choosePeer(
	now time.Duration, state *requestState[K], getRank func(K, transport.PeerID) Rank,
) (peer transport.PeerID, isAttracted bool) {
	if state.fixedPeer != noPeer {
		if r.peers.isAvailable(now, state.fixedPeer) {
			return state.fixedPeer, false
		}
		return noPeer, false
	}
	return r.peers.drawPeer(now, !state.ignoresClaims, func(peer transport.PeerID) Rank {
		if getRank == nil {
			return RankOther
		}
		return getRank(state.key, peer)
	})
}

func (r *Requester[K]) startAttempt(state *requestState[K], started attempt) {
	index := state.findAttempt(started.peer)
	if index >= 0 {
		state.attempts = slices.Delete(state.attempts, index, index+1)
	}
	started.isRepeated, started.ignoresClaims = index >= 0, state.ignoresClaims
	state.attempts = append(state.attempts, started)
	state.isInFlight, state.ignoresClaims = true, !state.ignoresClaims
	state.totalAttemptCount++
	state.attemptCount++
	r.inFlightCount++
	r.peers.states[started.peer].inFlightCount++
}

// endFlight releases the capacity that the last attempt of state occupies, if it is in flight.
func (r *Requester[K]) endFlight(state *requestState[K]) {
	if state.isInFlight {
		state.isInFlight = false
		r.inFlightCount--
		r.peers.states[state.attempts[len(state.attempts)-1].peer].inFlightCount--
	}
}

func (r *Requester[K]) expireAttempts(now time.Duration) {
	timeout := r.timeout.value
	for _, state := range r.requests {
		if !state.isInFlight {
			continue
		}
		last := state.attempts[len(state.attempts)-1]
		if !r.config.IsUsable(last.peer) {
			r.endFlight(state)
			r.peers.recordFailure(last.peer)
		} else if now >= last.sentAt+timeout {
			r.endFlight(state)
			r.peers.recordTimeout(now, last.peer, timeout)
			r.timeout.recordTimeout(now, last.sentAt)
		}
	}
	// Further attempts may be older than a halved timeout.
	if r.timeout.value < timeout {
		r.expireAttempts(now)
	}
}

// IsAwaited reports whether peer has got the open request with key and has not responded.
func (r *Requester[K]) IsAwaited(key K, peer transport.PeerID) bool {
	state := r.requestsByKey[key]
	return state != nil && state.findAttempt(peer) >= 0
}

// IsAttracted reports whether peer is awaited for key, and got the request for a claim that few peers make.
func (r *Requester[K]) IsAttracted(key K, peer transport.PeerID) bool {
	state := r.requestsByKey[key]
	return r.IsAwaited(key, peer) && state.attempts[state.findAttempt(peer)].isAttracted
}

// takeAttempt removes the attempt of state at peer, which must exist.
func (r *Requester[K]) takeAttempt(state *requestState[K], peer transport.PeerID) attempt {
	index := state.findAttempt(peer)
	taken := state.attempts[index]
	if index == len(state.attempts)-1 {
		r.endFlight(state)
	}
	state.attempts = slices.Delete(state.attempts, index, index+1)
	return taken
}

// RecordResponse records the outcome of a response. It ignores one that is not awaited.
func (r *Requester[K]) RecordResponse(now time.Duration, key K, peer transport.PeerID, outcome Outcome) {
	if !r.IsAwaited(key, peer) {
		return
	}
	state := r.requestsByKey[key]
	wasInFlight := state.isInFlight
	taken := r.takeAttempt(state, peer)
	// A claimed holder that sends no data counts as silent. Its sample would restore a stale timeout.
	if outcome == OutcomeEmpty && taken.isAttracted && r.config.HalvesStaleTimeout {
		r.timeout.tryHalveTimeout(now)
	} else {
		r.timeout.recordResponse(now, taken)
	}
	switch outcome {
	case OutcomeComplete:
		r.peers.resetBackoff(peer)
		r.RemoveRequest(key)
	case OutcomePartial:
		r.peers.resetBackoff(peer)
		state.dueAt = now
		state.attemptCount, state.emptyCount = 0, 0
		state.ignoresClaims = state.ignoresClaims || taken.ignoresClaims
	case OutcomeEmpty:
		r.peers.recordFailure(peer)
		// A late response must not postpone the next attempt.
		if wasInFlight && !state.isInFlight {
			pause := r.timeout.value / 4 << min(state.emptyCount/emptyResponsesPerDoubling, maxFailureCount)
			state.dueAt = now + min(pause, r.config.MaxBackoff/2)
			state.emptyCount++
		}
	}
}

// RecordRefusal records that peer accepts no request for retryAfter. The next attempt is
// due at once. The call ignores a refusal that is not awaited.
func (r *Requester[K]) RecordRefusal(now time.Duration, key K, peer transport.PeerID, retryAfter time.Duration) {
	if r.IsAwaited(key, peer) {
		r.takeAttempt(r.requestsByKey[key], peer)
		r.peers.recordFailure(peer)
		r.peers.states[peer].retryAt = now + max(retryAfter, minRetryDelay)
	}
}

// ResetPeer records a new connection to peer. It ends the backoff of peer,
// and the attempts at it, which the old connection may have lost.
func (r *Requester[K]) ResetPeer(peer transport.PeerID) {
	if int(peer) >= len(r.peers.states) {
		return
	}
	for _, state := range r.requests {
		if state.isInFlight && state.attempts[len(state.attempts)-1].peer == peer {
			r.endFlight(state)
		}
	}
	r.peers.states[peer].retryAt = 0
}

// RecordRefusals calls RecordRefusal for every open request.
func (r *Requester[K]) RecordRefusals(now time.Duration, peer transport.PeerID, retryAfter time.Duration) {
	for _, state := range r.requests {
		r.RecordRefusal(now, state.key, peer, retryAfter)
	}
}

// ClearFailures restores the weight of peer and ends its backoff.
func (r *Requester[K]) ClearFailures(peer transport.PeerID) { r.peers.resetBackoff(peer) }
