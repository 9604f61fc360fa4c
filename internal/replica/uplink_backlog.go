package replica

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// A drain starts when every subscribed validator has a backlog above drainStartBytes, so one that reads
	// promptly prevents it. It ends when none has a backlog above drainEndBytes, or after maxDrainDuration.
	drainStartBytes, drainEndBytes = 64 << 10, 16 << 10
	maxDrainDuration               = 3 * time.Second
	// smallPayloadBytes limits the payloads after a drain, or the first would take all entries that have waited.
	smallPayloadBytes = 32 << 10
)

// drainState is the backpressure of a validator that is a quorum alone. Other leaders wait for
// confirmations, but this one could order entries faster than any peer receives them.
type drainState struct {
	// drainDeadline is the latest end of the running drain, or 0.
	drainDeadline      time.Duration
	smallPayloadsUntil time.Duration
}

// limitPayloadToUplink returns the part of maxBytes that the next own payload may use, which is 0 during a drain.
func (r *Replica) limitPayloadToUplink(maxBytes int) int {
	if !r.validators.IsQuorum(r.validators.Weights[r.self]) {
		return maxBytes
	}
	isEveryPeerBacklogged, maxBacklogBytes := true, 0
	for index := range r.validators.Len() {
		if peer := chain.ValidatorIndex(index); peer != r.self && r.isSubscribed(peer) {
			backlogBytes := r.config.Transport.GetUnsentBytes(transport.PeerID(peer))
			isEveryPeerBacklogged = isEveryPeerBacklogged && backlogBytes > drainStartBytes
			maxBacklogBytes = max(maxBacklogBytes, backlogBytes)
		}
	}
	isDraining := r.drainDeadline != 0
	switch {
	case isDraining && (maxBacklogBytes <= drainEndBytes || r.now >= r.drainDeadline):
		r.drainDeadline, r.smallPayloadsUntil = 0, r.now+maxDrainDuration
	case isDraining:
		return 0
	case isEveryPeerBacklogged && maxBacklogBytes != 0:
		r.drainDeadline = r.now + maxDrainDuration
		return 0
	}
	if r.now < r.smallPayloadsUntil {
		return min(maxBytes, smallPayloadBytes)
	}
	return maxBytes
}
