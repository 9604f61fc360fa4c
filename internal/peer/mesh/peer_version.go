package mesh

import "github.com/bulrush-network/bulrush/internal/peer/transport"

// firstRegistrationVersion is the first protocol version in which validators register their starts.
const firstRegistrationVersion = 5

// firstFreshnessVersion is the first one in which they sign freshness statements.
const firstFreshnessVersion = 6

// firstReadIndexVersion is the first one in which they sign read index statements.
const firstReadIndexVersion = 7

// LacksRegistration reports whether peer is connected with a protocol version that has no registration of starts.
func (m *Mesh) LacksRegistration(peer transport.PeerID) bool {
	return m.isConnectedBelowVersion(peer, firstRegistrationVersion)
}

// LacksFreshness reports whether peer is connected with a protocol version that has no freshness statements.
func (m *Mesh) LacksFreshness(peer transport.PeerID) bool {
	return m.isConnectedBelowVersion(peer, firstFreshnessVersion)
}

// LacksReadIndex reports whether peer is connected with a protocol version that has no read index statements.
func (m *Mesh) LacksReadIndex(peer transport.PeerID) bool {
	return m.isConnectedBelowVersion(peer, firstReadIndexVersion)
}

func (m *Mesh) isConnectedBelowVersion(peer transport.PeerID, version int) bool {
	link := m.peers[peer].connection.Load()
	return link != nil && int(link.version) < version
}
