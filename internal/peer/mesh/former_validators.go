package mesh

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A validator that a change has removed dials as an observer, and may be the only holder of that transition or of the
// blocks before it. So a validator that is out of service and has no observer slot lends it the standby slot of its former index.

// listFormerValidators returns the keys that have left the set at the start of network. Each has its former index as its id.
func (m *Mesh) listFormerValidators(network *chain.Network) (formerValidators []*peer) {
	if network.Previous == nil {
		return nil
	}
	previous := network.Previous.Validators
	for index := range chain.ValidatorIndex(previous.Len()) {
		if !previous.IsVacant(index) && !network.KeepsKey(network.Previous, index) {
			formerValidators = append(formerValidators, m.newKeyedPeer(transport.PeerID(index), previous.Keys[index], previous.Len()))
		}
	}
	return formerValidators
}

// findFormerValidator returns nil unless received has the tag of a key that has left the set, in the epoch of table or in the dialer's later one.
func (m *Mesh) findFormerValidator(table *peerTable, received *preamble) *peer {
	switch {
	case m.isObserver() || !m.isUrgent.Load():
		return nil
	case received.epoch > table.network.Epoch:
		return findTaggedPeer(slices.DeleteFunc(slices.Clone(table.getValidators()), func(validator *peer) bool { return validator.key == chain.VacantKey }), received)
	}
	return findTaggedPeer(table.formerValidators, received)
}

// authenticateFormerValidator runs the handshake, and installs the connection unless the standby of another key has the slot.
func (m *Mesh) authenticateFormerValidator(link *connection, former *peer) error {
	if !former.handshakeLimiter.Allow() {
		return refusalRate
	}
	received, err := m.authenticateObserverKey(link, former.key)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot := m.getStandbySlots()[former.id]
	if current := slot.connection.Load(); current != nil && current.standbyOf != nil && slot.key != former.key {
		return refusalObserverLimit
	}
	m.assignSlot(slot, former.key, link.remoteSession, link)
	return m.installConnection(slot, link, received)
}
