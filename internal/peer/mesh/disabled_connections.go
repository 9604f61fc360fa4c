package mesh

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
