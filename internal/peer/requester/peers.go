package requester

import (
	"math"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	noPeer = transport.PeerID(math.MaxUint32)
	// maxFailureCount bounds every doubling. After a partition all honest peers have failed,
	// so a peer without failures must not be preferred by more than 2^maxFailureCount.
	maxFailureCount = 5
	// minRetryDelay keeps peers that refuse with a short retry time from causing a busy loop.
	minRetryDelay = 20 * time.Millisecond
)

type peerState struct {
	inFlightCount int
	// failureCount is the number of attempts without progress since the last one with progress.
	failureCount int
	// retryAt is the end of the backoff.
	retryAt time.Duration
}

// peerTable holds the record of each peer.
type peerTable struct {
	config Config
	states []peerState
}

func (t *peerTable) isAvailable(now time.Duration, peer transport.PeerID) bool {
	state := &t.states[peer]
	return state.retryAt <= now && state.inFlightCount < t.config.MaxInFlightPerPeer && t.config.IsUsable(peer)
}

// getNextRetryTime returns the time at which to search again for an available peer.
func (t *peerTable) getNextRetryTime(now time.Duration) time.Duration {
	next := now + t.config.MaxBackoff
	for index := range t.states {
		if retryAt := t.states[index].retryAt; retryAt > now {
			next = min(next, retryAt)
		}
	}
	return next
}

// weightedDraw selects one of the peers that it is offered, with a probability in proportion to its weight.
type weightedDraw struct {
	selected    transport.PeerID
	totalWeight float64
}

func (d *weightedDraw) offerPeer(peer transport.PeerID, weight, uniform float64) {
	d.totalWeight += weight
	if uniform*d.totalWeight < weight {
		d.selected = peer
	}
}

// drawPeer returns an available peer, or noPeer. It draws by weight, because hostile
// validators may be most of the peers, and each failure halves a peer's weight.
// If prefersHolder is set it returns a holder, with a probability that halves from its third failure on.
// isAttracted is then set, unless the holders have over two-thirds of the weight in the draw.
func (t *peerTable) drawPeer(
	now time.Duration, prefersHolder bool, getRank func(transport.PeerID) Rank,
) (drawn transport.PeerID, isAttracted bool) {
	random := t.config.Random
	anyPeer, holder := weightedDraw{selected: noPeer}, weightedDraw{selected: noPeer}
	for index := range t.states {
		peer := transport.PeerID(index)
		if !t.isAvailable(now, peer) {
			continue
		}
		rank := getRank(peer)
		weight := math.Ldexp(float64(t.config.Weights[index]), -t.states[index].failureCount)
		if rank != RankExcluded {
			anyPeer.offerPeer(peer, weight, random.Float64())
		}
		if rank == RankHolder && prefersHolder {
			holder.offerPeer(peer, weight, random.Float64())
		}
	}
	if holder.selected != noPeer && random.IntN(1<<max(0, t.states[holder.selected].failureCount-2)) == 0 {
		return holder.selected, 3*holder.totalWeight <= 2*anyPeer.totalWeight
	}
	return anyPeer.selected, false
}

func (t *peerTable) recordFailure(peer transport.PeerID) {
	t.states[peer].failureCount = min(t.states[peer].failureCount+1, maxFailureCount)
}

// recordTimeout starts a backoff, which is 0 after the first failure.
func (t *peerTable) recordTimeout(now time.Duration, peer transport.PeerID, timeout time.Duration) {
	state := &t.states[peer]
	interval := min(timeout<<state.failureCount, t.config.MaxBackoff)
	state.retryAt = max(state.retryAt, now+interval-timeout)
	t.recordFailure(peer)
}

func (t *peerTable) resetBackoff(peer transport.PeerID) {
	t.states[peer].failureCount, t.states[peer].retryAt = 0, 0
}
