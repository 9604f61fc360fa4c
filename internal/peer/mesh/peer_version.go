package mesh

import "github.com/bulrush-network/bulrush/internal/peer/transport"

// firstRegistrationVersion is the first protocol version in which validators register their starts.
const firstRegistrationVersion = 5

// LacksRegistration reports whether peer is connected with a protocol version that has no registration of starts.
func (m *Mesh) LacksRegistration(peer transport.PeerID) bool {
	link := m.peers[peer].connection.Load()
	return link != nil && link.version < firstRegistrationVersion
}
