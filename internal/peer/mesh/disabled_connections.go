package mesh

// DisableValidatorConnections disconnects all validators and refuses them until the process ends. Each peer has one
// connection per key, so a process that can never sign again must leave it to another process with its key.
func (m *Mesh) DisableValidatorConnections() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, target := range m.peers {
		if target.isValidator {
			target.isDisabled = true
			m.disconnectPeer(target, refusalDisabled)
		}
	}
}
