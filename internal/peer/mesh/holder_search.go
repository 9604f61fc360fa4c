package mesh

import (
	"cmp"
	"errors"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// A standby has its validator's slot while the holder of the lease is unreachable. That holder may have a standby in
// this node's slot too, so neither lacks a connection. A validator therefore keeps dialing a key whose slot a standby has.
//
// Such a dial may reach the standby again. It reads the other end's hello before it sends its own, and
// ends there unless that process would take the slot. So it never replaces a connection by an equal one.
//
// An observer knows no leases. The holder keeps its address record the latest of its key, so an observer searches
// while its connection states another address. A standby may lack old blocks, or any source of new ones.

var errOnlyStandby = errors.New("the address leads to a process without the validator's signing lease")

// ReachesOnlyStandby implements transport.Connections.
func (m *Mesh) ReachesOnlyStandby(id transport.PeerID) bool {
	target := m.findPeer(id)
	return target != nil && !m.isObserver() && target.reachesOnlyStandby()
}

func (p *peer) reachesOnlyStandby() bool {
	link := p.connection.Load()
	return link != nil && link.lacksLease.Load()
}

// classifyProcess follows a change of the connection, the lease or the address of target. The caller holds m.mutex.
func (m *Mesh) classifyProcess(target *peer) {
	link := target.connection.Load()
	if link == nil || !target.isValidator || m.hasUpstreams() {
		return
	}
	if m.isObserver() {
		latest := m.addressRecords[target.key]
		link.lacksLease.Store(latest != nil && latest.address == target.address.HostPort && latest.address != link.remoteAddress)
		return
	}
	link.lacksLease.Store(link.remoteIdentity.LacksLease(target.leaseHolder))
	if !link.lacksLease.Load() && target.acceptsAddress(link.remoteAddress, target.source.IsLoopback()) {
		target.holderAddress = link.remoteAddress
	}
	m.reportAddress(target)
}

// reportAddress gives Config.OnAddress the address at which the next process should dial target. The caller holds m.mutex.
func (m *Mesh) reportAddress(target *peer) {
	address := target.address.HostPort
	if target.reachesOnlyStandby() {
		address = cmp.Or(target.holderAddress, address)
	}
	if address != target.reportedAddress && m.config.OnAddress != nil {
		target.reportedAddress = address
		m.config.OnAddress(chain.ValidatorIndex(target.id), address)
	}
}

// selectDialAddress returns to the registered address now and then. A validator that has advertised a wrong one cannot
// correct it at a node that it does not dial, such as an observer. All processes of a key advertise their addresses,
// so the latest one may be a standby's.
func (p *peer) selectDialAddress() string {
	preferred, alternative := p.address.HostPort, cmp.Or(p.holderAddress, p.address.HostPort)
	// A former holder can remain as a standby at its address.
	if link := p.connection.Load(); link != nil && link.lacksLease.Load() && link.remoteAddress != alternative {
		preferred, alternative = alternative, preferred
	}
	switch p.failureCount % registeredDialPeriod {
	case 0:
		return cmp.Or(p.address.RegisteredHostPort, preferred)
	case registeredDialPeriod / 2:
		return alternative
	}
	return preferred
}

// checkReplacement returns errOnlyStandby unless the process with identity would give target another connection than it has.
func (m *Mesh) checkReplacement(target *peer, identity transport.Identity) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if current := target.connection.Load(); (!m.isObserver() && !target.acceptsProcess(identity)) || (current != nil && current.remoteIdentity == identity) {
		return errOnlyStandby
	}
	return nil
}
