package mesh

import "github.com/bulrush-network/bulrush/internal/peer/transport"

// CloseConnection resets the connection to peer in any state of its path, and reports whether there was one.
// The messages that it has delivered stay queued, and the peer may connect again at once.
func (m *Mesh) CloseConnection(peer transport.PeerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	link := m.peers[peer].connection.Load()
	if link != nil {
		link.abortConnection(errReplaced)
		m.detachConnection(link)
	}
	return link != nil
}

// SetValidatorConnectionsDisabled disconnects and refuses all other validators, or allows them again. Each peer has one
// connection per key, so a process that does not sign must leave it to another process with its key.
func (m *Mesh) SetValidatorConnectionsDisabled(isDisabled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, target := range m.peers {
		// Handshakes with the own key detect that other process.
		if !target.isValidator || uint16(target.id) == m.selfIndex {
			continue
		}
		if target.isDisabled = isDisabled; isDisabled {
			m.disconnectPeer(target, refusalDisabled)
		}
	}
	sendSignal(m.maintenanceSignal)
}
