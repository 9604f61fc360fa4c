package mesh

import (
	"crypto/hmac"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A reserved slot belongs to the observer with one key. Like a validator, that observer has its own handshake rate and read
// budget, and proves its key with the tag of its preamble. So other observers can take neither from it.

// getReservedSlots returns the slots of Config.ReservedObservers, which follow the other observer slots.
func (m *Mesh) getReservedSlots(table *peerTable) []*peer {
	return table.peers[table.network.Validators.Len()+m.config.MaxObservers:][:len(m.config.ReservedObservers)]
}

// findReservedSlot returns the slot whose tag received has, or nil.
func (m *Mesh) findReservedSlot(table *peerTable, received *preamble) *peer {
	return findTaggedPeer(m.getReservedSlots(table), received)
}

// findTaggedPeer returns the one of candidates whose tag received has, or nil.
func findTaggedPeer(candidates []*peer, received *preamble) *peer {
	for _, candidate := range candidates {
		if key, err := candidate.getPreambleKey(); err == nil {
			if expected := received.computeTag(key); hmac.Equal(expected[:], received.tag[:]) {
				return candidate
			}
		}
	}
	return nil
}

// authenticateObserverKey runs the handshake with an observer that must have expectedKey.
func (m *Mesh) authenticateObserverKey(link *connection, expectedKey chain.PublicKey) (hello, error) {
	if err := link.socket.SetDeadline(time.Now().Add(m.timing.handshakeTimeout)); err != nil {
		return hello{}, err
	}
	key, err := m.runTLSHandshake(link)
	if err != nil {
		return hello{}, err
	}
	if key != expectedKey {
		return hello{}, fmt.Errorf("peer has key %s, expected %s", key, expectedKey)
	}
	return m.exchangeHellos(link, nil)
}

// authenticateReservedObserver runs the handshake and installs the connection in slot.
func (m *Mesh) authenticateReservedObserver(link *connection, slot *peer) error {
	received, err := m.authenticateObserverKey(link, slot.key)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot.address.HostPort = link.socket.RemoteAddr().String()
	return m.installConnection(slot, link, received)
}
