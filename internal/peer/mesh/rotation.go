package mesh

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// ReplacePeer makes an observer with a full set of connections close the one to peer and dial another validator.
func (m *Mesh) ReplacePeer(peer transport.PeerID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	link := m.findPeer(peer).connection.Load()
	if connectedCount, _, _ := m.inspectObserverConnections(); m.isObserver() && link != nil && link.peer.isValidator && m.canRotate(connectedCount) {
		m.rotateConnection(m.getTime(), link)
	}
}

// countObserverDials returns how many more validators an observer should dial. It drops its oldest connection
// now and then, since its few validators may all be cut off, or hostile ones that delay the chain unnoticed.
// Outside the urgent state a dial does not count, so an observer that reaches few validators keeps them.
func (m *Mesh) countObserverDials(now time.Duration) int {
	m.replaceUnresponsivePeers(now)
	connectedCount, dialCount, oldest := m.inspectObserverConnections()
	if !m.isUrgent.Load() || !m.canRotate(connectedCount+dialCount) {
		m.nextRotation = now + m.timing.rotationInterval
	}
	if !m.lacksQuorum.Load() {
		m.lastQuorumTime = now
	}
	m.releaseRotatedPeers(now, connectedCount)
	// The first rotationInterval without a quorum replaces up to all connections, one at a time.
	isEarlyRotationDue := m.canRotate(connectedCount) && now < m.lastQuorumTime+m.timing.rotationInterval &&
		now >= max(m.lastRotation, m.lastQuorumTime)+m.timing.rotationInterval/(observerConnectionCount+1)
	isSlowRotationDue := m.canRotate(connectedCount) && now >= m.lastRotation+m.timing.slowRotationInterval
	if oldest != nil && (now >= m.nextRotation || isEarlyRotationDue || isSlowRotationDue) {
		m.rotateConnection(now, oldest)
	}
	if m.getNetwork().Validators.Len() <= observerConnectionCount && !m.hasUpstreams() {
		// A search for a holder is the only dial of a connected validator.
		return observerConnectionCount
	}
	return observerConnectionCount - connectedCount - dialCount
}

// releaseRotatedPeers lets an observer that is out of service dial a replaced validator again, if one
// dialTimeout has not brought a full set of connections. It may be the only one that the observer reaches.
func (m *Mesh) releaseRotatedPeers(now time.Duration, connectedCount int) {
	if !m.isUrgent.Load() || connectedCount >= observerConnectionCount {
		return
	}
	for _, target := range m.table.Load().getValidators() {
		if rotatedAt := target.rotatedUntil - m.timing.rotationInterval; now < target.rotatedUntil && now >= rotatedAt+m.timing.dialTimeout {
			target.rotatedUntil = now
		}
	}
}

// replaceUnresponsivePeers closes the connections to validators whose host has acknowledged a probe and whose
// process has not responded. A queue on the observer's own link would delay the acknowledgment too.
func (m *Mesh) replaceUnresponsivePeers(now time.Duration) {
	if connectedCount, dialCount, _ := m.inspectObserverConnections(); !m.canRotate(connectedCount + dialCount) {
		return
	}
	for _, target := range m.table.Load().getValidators() {
		link := target.connection.Load()
		if link != nil && link.path.isDrained && link.probeSent != 0 && now >= link.probeSent+m.timing.unresponsiveAfter+4*m.networkDelay {
			m.rotateConnection(now, link)
		}
	}
}

func (m *Mesh) canRotate(connectionCount int) bool {
	return connectionCount >= observerConnectionCount && m.getNetwork().Validators.Len() > observerConnectionCount && !m.hasUpstreams()
}

// inspectObserverConnections counts a connection that is closing as a dial.
func (m *Mesh) inspectObserverConnections() (connectedCount, dialCount int, oldest *connection) {
	for _, target := range m.table.Load().getValidators() {
		switch link := target.connection.Load(); {
		case link != nil && link.ctx.Err() == nil:
			connectedCount++
			if oldest == nil || link.installed < oldest.installed {
				oldest = link
			}
		case link != nil || target.isDialing:
			dialCount++
		}
	}
	return connectedCount, dialCount, oldest
}

func (m *Mesh) rotateConnection(now time.Duration, link *connection) {
	m.lastRotation, m.nextRotation = now, now+m.timing.rotationInterval
	link.peer.rotatedUntil = m.nextRotation
	link.cancel(errRotated)
}
