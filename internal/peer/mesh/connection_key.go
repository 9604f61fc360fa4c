package mesh

import "github.com/bulrush-network/bulrush/internal/peer/transport"

const connectionKeySize = 32

// GetConnectionKey returns a secret that only the two ends of the current connection to peer
// know, or nil without a connection. Only one goroutine may call it.
func (m *Mesh) GetConnectionKey(peer transport.PeerID) []byte {
	link := m.findPeer(peer).connection.Load()
	if link == nil {
		return nil
	}
	if link.exportedKey == nil {
		state := link.tls.ConnectionState()
		// The export fails only below TLS 1.3.
		link.exportedKey, _ = state.ExportKeyingMaterial("EXPORTER-bulrush-aggregation", nil, connectionKeySize)
	}
	return link.exportedKey
}
