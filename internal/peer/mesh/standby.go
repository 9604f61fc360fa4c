package mesh

import (
	"errors"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// Several processes may hold one validator key (transport.Connections). Each end of a connection decides by itself
// which slot the other end gets, and states that in a frameRole.
//
// Invariants:
//  1. A process never loses the validator's slot to one with an equal or lower rank, unless its path is dead.
//  2. Each validator has one slot for a standby, so observers cannot prevent a failover.
//  3. A connection never changes its slot. A standby that would get the validator's is closed, and dials again.

// roleFlags is the size field of a frameRole. It describes the receiver, as the sender sees it.
type roleFlags uint32

// The values are part of the peer protocol.
const (
	// roleIsStandby is set if the receiver has the slot of an observer.
	roleIsStandby roleFlags = 1 << iota
	// roleHasStandby is set if another process with the receiver's key has.
	roleHasStandby
	roleFlagsEnd
)

var (
	errPromoted        = errors.New("the standby may take the validator's connection")
	errNoStandbySlot   = errors.New("two other processes with the validator's key are connected, and no observer slot is free")
	errIdentityChanged = errors.New("this node has drawn a new home id or token")
)

// SetIdentity implements transport.Connections.
func (m *Mesh) SetIdentity(own transport.Identity) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if own == m.identity {
		return
	}
	m.identity = own
	for _, target := range m.getPeers() {
		if link := target.connection.Load(); link != nil {
			link.abortConnection(errIdentityChanged)
			m.detachConnection(link)
		}
	}
}

// SetLeaseHolders implements transport.Connections.
func (m *Mesh) SetLeaseHolders(holders []transport.Identity) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, holder := range holders {
		m.getPeers()[index].leaseHolder = holder
		m.classifyProcess(m.getPeers()[index])
	}
	m.renewOwnRecord()
	sendSignal(m.maintenanceSignal)
}

// IsStandbyAt implements transport.Connections.
func (m *Mesh) IsStandbyAt(id transport.PeerID) bool {
	return m.getStatedRole(id)&roleIsStandby != 0
}

// FindStandbyValidator implements transport.Connections.
func (m *Mesh) FindStandbyValidator(id transport.PeerID) (validator transport.PeerID, isStandby bool) {
	if link := m.findConnection(id); link != nil && link.standbyOf != nil {
		return link.standbyOf.id, true
	}
	return 0, false
}

// HasSecondProcess reports whether another process with this node's key is connected to validators
// with a third of the others' weight. Hostile validators alone cannot make it true.
func (m *Mesh) HasSecondProcess() bool {
	var statedWeight, otherWeight chain.Weight
	for index, weight := range m.getNetwork().Validators.Weights {
		if index != int(m.selfIndex) {
			otherWeight += weight
		}
		if m.getStatedRole(transport.PeerID(index)) != 0 {
			statedWeight += weight
		}
	}
	return statedWeight != 0 && 3*statedWeight >= otherWeight
}

func (m *Mesh) getStatedRole(id transport.PeerID) roleFlags {
	if link := m.findConnection(id); link != nil && link.peer.isValidator && !m.isObserver() {
		return roleFlags(link.receivedRole.Load())
	}
	return 0
}

// acceptsProcess reports whether the process with identity gets the validator's slot. The caller holds m.mutex.
func (p *peer) acceptsProcess(identity transport.Identity) bool {
	current := p.connection.Load()
	return current == nil || current.getPathState() == pathDead || identity.CanDisplace(current.remoteIdentity, p.leaseHolder)
}

// selectSlot returns the slot for link, which has proved the key of validator, or nil. The caller holds m.mutex.
func (m *Mesh) selectSlot(validator *peer, link *connection) *peer {
	if m.isObserver() || validator.acceptsProcess(link.remoteIdentity) {
		return validator
	}
	link.standbyOf = validator
	// The other process may be a predecessor whose host has restarted. It then responds with a reset.
	m.outbox.enqueueControl(validator.connection.Load(), framePing)
	slot := m.getStandbySlots()[validator.id]
	// A former validator only borrows the slot.
	if current := slot.connection.Load(); current != nil && current.standbyOf != nil && !slot.acceptsProcess(link.remoteIdentity) {
		m.outbox.enqueueControl(slot.connection.Load(), framePing)
		if slot = m.findObserverSlot(validator.key, link.remoteSession, link.socket.getSource()); slot == nil {
			return nil
		}
	}
	m.assignSlot(slot, validator.key, link.remoteSession, link)
	return slot
}

func (m *Mesh) getStandbySlots() []*peer {
	return m.getPeers()[m.getNetwork().Validators.Len()+m.countObserverSlots():]
}

// maintainStandbys closes the connections of the standbys that would get their validator's slot, and tells
// each process whether its key has another one. The caller holds m.mutex.
func (m *Mesh) maintainStandbys() {
	validatorCount := m.getNetwork().Validators.Len()
	var duplicated []*peer
	for _, slot := range m.getPeers()[validatorCount:] {
		switch link := slot.connection.Load(); {
		case link == nil || link.standbyOf == nil:
		case link.standbyOf.acceptsProcess(link.remoteIdentity):
			link.abortConnection(errPromoted)
			m.detachConnection(link)
		default:
			duplicated = append(duplicated, link.standbyOf)
		}
	}
	for _, validator := range m.getPeers()[:validatorCount] {
		var role roleFlags
		if slices.Contains(duplicated, validator) {
			role = roleHasStandby
		}
		if link := validator.connection.Load(); link != nil {
			m.sendRole(link, role)
		}
	}
}

// sendRole sends role unless the other end of link has it already.
func (m *Mesh) sendRole(link *connection, role roleFlags) {
	if roleFlags(link.sentRole.Swap(uint32(role))) != role {
		m.outbox.enqueueControl(link, frameRole)
	}
}

// handleRole records a frameRole, and tells the replica if this node is a standby. A connection never changes
// its slot, so a peer cannot cause a second notification.
func (m *Mesh) handleRole(link *connection, role roleFlags) {
	if roleFlags(link.receivedRole.Load())&roleIsStandby != 0 {
		return
	}
	if link.receivedRole.Store(uint32(role)); role&roleIsStandby != 0 {
		m.Live.pushNotification(link.peer.id)
	}
}
