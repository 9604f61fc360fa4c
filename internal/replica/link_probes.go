package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// kindLinkProbe is followed by the sender's local time (8), which kindLinkProbeResponse repeats.
	kindLinkProbe         = transport.FirstOptionalKind + 56
	kindLinkProbeResponse = transport.FirstOptionalKind + 57

	// Every linkProbeInterval, the next linkProbeCount validators get a probe.
	linkProbeInterval = 500 * time.Millisecond
	linkProbeCount    = 32
	// A link has recovered if its response time was at least minDegradedResponseTime, and has fallen by recoveryFactor.
	minDegradedResponseTime = 500 * time.Millisecond
	recoveryFactor          = 4
)

// linkProbeState detects, during a long backoff, the end of a network fault that the DAG does not show.
type linkProbeState struct {
	// links is indexed by validator. It is nil outside a long backoff.
	links     []probedLink
	nextIndex int
	nextAt    time.Duration
}

type probedLink struct {
	// isAwaited has been set since awaitedSince, the time of the first probe after the last response.
	isAwaited    bool
	awaitedSince time.Duration
	// maxResponseTime covers the responses since the last recovery.
	maxResponseTime time.Duration
}

func (l *probedLink) recordResponse(now, sentAt time.Duration) (hasRecovered bool) {
	if l.isAwaited {
		l.isAwaited, l.maxResponseTime = false, max(l.maxResponseTime, now-l.awaitedSince)
	}
	l.maxResponseTime = max(l.maxResponseTime, now-sentAt)
	if l.maxResponseTime < minDegradedResponseTime || now-sentAt > l.maxResponseTime/recoveryFactor {
		return false
	}
	l.maxResponseTime = 0
	return true
}

func (r *Replica) sendLinkProbes() {
	if !r.isRunning || !r.core.NeedsLinkProbes() {
		r.linkProbes.links = nil
		return
	}
	if !r.hasReached(r.linkProbes.nextAt) {
		return
	}
	if r.linkProbes.links == nil {
		r.linkProbes.links, r.linkProbes.nextIndex = make([]probedLink, r.validators.Len()), int(r.self)
	}
	probe := binary.BigEndian.AppendUint64([]byte{kindLinkProbe}, uint64(r.now))
	for range min(linkProbeCount, len(r.linkProbes.links)) {
		peer, link := chain.ValidatorIndex(r.linkProbes.nextIndex), &r.linkProbes.links[r.linkProbes.nextIndex]
		r.linkProbes.nextIndex = (r.linkProbes.nextIndex + 1) % len(r.linkProbes.links)
		if !link.isAwaited {
			link.isAwaited, link.awaitedSince = true, r.now
		}
		if r.isConnected(peer) {
			r.sendEncoded(peer, probe)
		}
	}
	r.linkProbes.nextAt = r.now + linkProbeInterval
	r.hasReached(r.linkProbes.nextAt)
}

func (r *Replica) handleLinkProbeMessage(peer chain.ValidatorIndex, encoded []byte) {
	reader := codec.NewReader(encoded[1:])
	sentAt := reader.ReadUint64()
	switch err := reader.Finish(); {
	case err != nil:
		r.penalizePeer(transport.PeerID(peer), fmt.Errorf("link probe: %w", err))
	case encoded[0] == kindLinkProbe:
		if r.chargeWork(peer, 1) {
			r.sendResponse(transport.PeerID(peer), binary.BigEndian.AppendUint64([]byte{kindLinkProbeResponse}, sentAt))
		}
	case !r.isRunning || r.linkProbes.links == nil || sentAt > uint64(r.now):
	case r.linkProbes.links[peer].recordResponse(r.now, time.Duration(sentAt)):
		r.core.HandleLinkRecovery(peer)
	}
}
