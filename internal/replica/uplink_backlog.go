package replica

import (
	"slices"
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
	// maxTransitTime limits the round trip whose broadcasts are in transit, and so no backlog.
	maxTransitTime = 500 * time.Millisecond
)

// drainState is the backpressure of a validator that is a quorum alone. Other leaders wait for
// confirmations, but this one could order entries faster than any peer receives them.
type drainState struct {
	// drainDeadline is the latest end of the running drain, or 0.
	drainDeadline      time.Duration
	smallPayloadsUntil time.Duration
	// slowPeers have kept a backlog since the deadline of a drain that another peer completed. No drain waits for them.
	slowPeers []transport.PeerID
	// recentBroadcasts covers the last maxTransitTime, oldest first.
	recentBroadcasts []sentBroadcast
}

type sentBroadcast struct {
	sentAt time.Duration
	size   int
}

func (d *drainState) recordBroadcast(now time.Duration, size int) {
	isOld := func(sent sentBroadcast) bool { return now >= sent.sentAt+maxTransitTime }
	d.recentBroadcasts = append(slices.DeleteFunc(d.recentBroadcasts, isOld), sentBroadcast{now, size})
}

// computeBacklogBytes returns unsentBytes without the broadcasts that are too recent for an acknowledgment.
func (d *drainState) computeBacklogBytes(now time.Duration, unsentBytes int, roundTrip time.Duration) int {
	for _, sent := range d.recentBroadcasts {
		if now < sent.sentAt+min(roundTrip, maxTransitTime) {
			unsentBytes -= sent.size
		}
	}
	return max(unsentBytes, 0)
}

func (r *Replica) measureBacklogBytes(peer transport.PeerID) int {
	roundTrip, _ := r.config.Connections.MeasureRoundTrip(peer)
	return r.payloads.drain.computeBacklogBytes(r.now, r.config.Transport.GetUnsentBytes(peer), roundTrip)
}

// limitPayloadToUplink returns the part of maxBytes that the next own payload may use, which is 0 during a drain.
func (r *Replica) limitPayloadToUplink(maxBytes int) int {
	if !r.validators.IsQuorum(r.validators.Weights[r.self]) {
		return maxBytes
	}
	backlogBytesByPeer := map[transport.PeerID]int{}
	for index := range r.validators.Len() {
		if peer := chain.ValidatorIndex(index); peer != r.self && r.isSubscribed(peer) {
			backlogBytesByPeer[transport.PeerID(peer)] = r.measureBacklogBytes(transport.PeerID(peer))
		}
	}
	return r.payloads.drain.advanceDrain(r.now, backlogBytesByPeer, maxBytes)
}

// advanceDrain starts or ends a drain, and returns the part of maxBytes that a payload may use at now.
func (d *drainState) advanceDrain(now time.Duration, backlogBytesByPeer map[transport.PeerID]int, maxBytes int) int {
	d.slowPeers = slices.DeleteFunc(d.slowPeers, func(peer transport.PeerID) bool { return backlogBytesByPeer[peer] <= drainEndBytes })
	isEveryPeerBacklogged, isAnyPeerDrained := len(backlogBytesByPeer) > 0, false
	var drainingPeers []transport.PeerID
	for peer, backlogBytes := range backlogBytesByPeer {
		isEveryPeerBacklogged = isEveryPeerBacklogged && backlogBytes > drainStartBytes
		if backlogBytes <= drainEndBytes {
			isAnyPeerDrained = true
		} else if !slices.Contains(d.slowPeers, peer) {
			drainingPeers = append(drainingPeers, peer)
		}
	}
	isDraining := d.drainDeadline != 0
	switch {
	case isDraining && ((len(drainingPeers) == 0 && !isEveryPeerBacklogged) || now >= d.drainDeadline):
		d.drainDeadline, d.smallPayloadsUntil = 0, now+maxDrainDuration
		if isAnyPeerDrained {
			d.slowPeers = append(d.slowPeers, drainingPeers...)
		}
	case isDraining:
		return 0
	case isEveryPeerBacklogged:
		d.drainDeadline = now + maxDrainDuration
		return 0
	}
	if now < d.smallPayloadsUntil {
		return min(maxBytes, smallPayloadBytes)
	}
	return maxBytes
}
