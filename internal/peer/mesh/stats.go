package mesh

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

type counters struct {
	acceptedCount, rejectedCount, failedDialCount, handshakeCount, probeCount, receivedDatagramCount atomic.Uint64
}

// Stats describes a Mesh as a whole. Arrays are indexed by transport.Lane.
type Stats struct {
	Live, Bulk, Requests InboxStats
	// SendQueueBytes and ReceivePoolBytes are the memory of queued outgoing messages and of large incoming ones.
	SendQueueBytes, ReceivePoolBytes [laneCount]int
	// SentBytes, ReceivedBytes and DroppedSendCount are sums over all peers, connected or not.
	SentBytes, ReceivedBytes, DroppedSendCount uint64
	// PendingCount is the number of inbound connections that are not authenticated.
	PendingCount int
	// AcceptedCount counts inbound connections, and RejectedCount those that were never installed.
	AcceptedCount, RejectedCount                uint64
	FailedDialCount, HandshakeCount, ProbeCount uint64
	ReceivedDatagramCount                       uint64
}

// PeerStats describes one validator or observer.
type PeerStats struct {
	ID          transport.PeerID
	Key         chain.PublicKey
	IsValidator bool
	// IsUpstream is true for an element of Config.Upstreams, whose IsValidator is false.
	IsUpstream bool
	// IsStandby is true for a second process with a validator's key.
	IsStandby bool
	Address   string

	IsConnected, IsOutbound bool
	// ProtocolVersion is that of the connection, or 0.
	ProtocolVersion int
	// IsResponsive is true if the peer is connected and has no overdue probe or acknowledgment.
	IsResponsive bool
	IsBlocked    bool
	// HasBlockedLocal is true if the peer refused the last dial, because it holds evidence against this node.
	// It is false for a blocked peer, whose dial can end with the same refusal by this node.
	HasBlockedLocal bool
	// DialError is the failure of the last dial, also while the peer is connected inbound.
	DialError error
	// DialFailedAt is the time of DialError. It is zero if the last dial has succeeded, or has found the peer running but busy.
	DialFailedAt time.Time
	// InboundError is the failure of the peer's last attempt to connect since it was last connected.
	InboundError error
	// DisconnectError is why the last connection ended.
	DisconnectError error

	SentBytes, ReceivedBytes, ReceivedCount uint64
	DroppedSendCount                        uint64
	ConnectCount, PenaltyCount              uint64
	SendQueueBytes                          int
	// BudgetUsage is the used fraction, 0 to 1, of the peer's burst of bytes or messages.
	BudgetUsage float64
	// PausedTime is how long reading from the peer has been paused in total.
	PausedTime time.Duration
}

// GetStats returns the current totals.
func (m *Mesh) GetStats() Stats {
	stats := Stats{
		Live: m.Live.GetStats(), Bulk: m.Bulk.GetStats(), Requests: m.Requests.GetStats(),
		PendingCount: m.admission.getPendingCount(), AcceptedCount: m.counters.acceptedCount.Load(),
		RejectedCount: m.counters.rejectedCount.Load(), FailedDialCount: m.counters.failedDialCount.Load(),
		HandshakeCount: m.counters.handshakeCount.Load(), ProbeCount: m.counters.probeCount.Load(),
		ReceivedDatagramCount: m.counters.receivedDatagramCount.Load(),
	}
	for _, source := range m.getPeers() {
		stats.SentBytes += source.sentBytes.Load()
		stats.ReceivedBytes += source.receivedBytes.Load()
		stats.DroppedSendCount += source.droppedSendCount.Load()
	}
	m.outbox.mutex.Lock()
	defer m.outbox.mutex.Unlock()
	for lane := range laneCount {
		stats.SendQueueBytes[lane], stats.ReceivePoolBytes[lane] = m.outbox.memory[lane].bytes, m.memoryPools[lane].getUsedBytes()
	}
	return stats
}

// ListPeers returns every other validator or every upstream, and then the connected observers.
func (m *Mesh) ListPeers() []PeerStats {
	listed := make([]PeerStats, 0, len(m.getPeers()))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	for _, source := range m.getPeers() {
		link := source.connection.Load()
		if uint16(source.id) == m.selfIndex || source.key == chain.VacantKey || !source.isValidator && link == nil {
			continue
		}
		stats := PeerStats{
			ID: source.id, Key: source.key, IsValidator: source.isValidator && !m.hasUpstreams(), IsUpstream: source.isValidator && m.hasUpstreams(),
			Address:   source.address.HostPort,
			IsBlocked: source.isBlocked, HasBlockedLocal: link == nil && !source.isBlocked && errors.Is(source.dialError, refusalBlocked),
			DialError: source.dialError, DialFailedAt: source.dialFailedAt, InboundError: source.inboundError, DisconnectError: source.disconnectError,
			SentBytes: source.sentBytes.Load(), ReceivedBytes: source.receivedBytes.Load(), ReceivedCount: source.receivedCount.Load(),
			DroppedSendCount: source.droppedSendCount.Load(), ConnectCount: source.connectCount, PenaltyCount: source.penaltyCount,
			BudgetUsage: source.budget.getUsage(), PausedTime: time.Duration(source.budget.pausedNanos.Load()),
		}
		if link != nil {
			isProbeOverdue := link.probeSent > time.Duration(link.lastReceived.Load()) && now-link.probeSent > m.timing.unresponsiveAfter
			isPathStalled := link.getPathState() != pathLive
			stats.IsConnected, stats.IsOutbound, stats.IsResponsive = true, link.isOutbound, !isProbeOverdue && !isPathStalled
			stats.ProtocolVersion, stats.IsStandby = int(link.version), link.standbyOf != nil
			stats.SendQueueBytes = m.GetQueuedBytes(source.id, transport.LaneLive) + m.GetQueuedBytes(source.id, transport.LaneBulk)
		}
		listed = append(listed, stats)
	}
	return listed
}

// GetQueuedBytes returns the bytes that wait to be written to peer on lane.
func (m *Mesh) GetQueuedBytes(id transport.PeerID, lane transport.Lane) int {
	target := m.findPeer(id)
	if target == nil {
		return 0
	}
	m.outbox.mutex.Lock()
	defer m.outbox.mutex.Unlock()
	if link := target.connection.Load(); link != nil {
		return link.lanes[lane].bytes
	}
	return 0
}
