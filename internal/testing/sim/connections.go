package sim

import (
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
)

// observerConnectionCount is the number of connections below which an observer replaces none, as in package mesh.
const observerConnectionCount = 4

// connectionTable maps the PeerIDs of one process to machines. A validator's index names the machine with the
// validator connection of that key. A standby, and any observer of a set that can grow, has the id of its machine plus
// the number of machines.
type connectionTable struct {
	identity     transport.Identity
	leaseHolders []transport.Identity
	// validatorNodes has, by validator, the machine that last got its validator connection.
	validatorNodes []*node
}

// findPeerNode returns the machine that the node knows as peer, or nil.
func (n *node) findPeerNode(peer transport.PeerID) *node {
	nodes := n.run.nodes
	var found *node
	switch index := int(peer); {
	case n.hasUpstreams() && index < len(n.spec.Upstreams):
		found = nodes[n.spec.Upstreams[index]]
	case index < len(n.validatorNodes):
		found = n.validatorNodes[index]
	case index < 2*len(nodes):
		found = nodes[index%len(nodes)]
	}
	if found == nil || n.getPeerID(found) != peer {
		return nil
	}
	return found
}

func (n *node) getPeerID(remote *node) transport.PeerID {
	switch end := &n.links[remote.id]; {
	case n.findUpstreamIndex(remote) >= 0:
		return transport.PeerID(n.findUpstreamIndex(remote))
	case n.hasUpstreams():
		return n.getObserverID(remote)
	case end.isStandby:
		return remote.id + transport.PeerID(len(n.run.nodes))
	case n.indexes[remote.id] < 0 || (end.isObserver && end.connectionID != 0):
		return n.getObserverID(remote)
	}
	return transport.PeerID(n.indexes[remote.id])
}

func (n *node) getObserverID(remote *node) transport.PeerID {
	if len(n.run.scenario.Changes) == 0 {
		return remote.id
	}
	return remote.id + transport.PeerID(len(n.run.nodes))
}

// findLink returns the node's end of the connection to peer. It is closed if there is none.
func (n *node) findLink(peer transport.PeerID) *link {
	if remote := n.findPeerNode(peer); remote != nil {
		return &n.links[remote.id]
	}
	return &link{}
}

// acceptsProcess reports whether the process on remote gets the validator connection of its key.
func (n *node) acceptsProcess(remote *node) bool {
	if !remote.isValidator() || n.hasUpstreams() {
		return true
	}
	current := n.validatorNodes[remote.key]
	held := &n.links[current.id]
	if current == remote || held.connectionID == 0 || held.isStandby {
		return true
	}
	if !n.isValidator() {
		// As in package mesh, an observer moves only to the process with the latest address record.
		return remote.claimsLease() && !current.claimsLease()
	}
	return remote.identity.CanDisplace(held.identity, n.leaseHolders[remote.key])
}

// claimsLease reports whether the node's process keeps its address record the latest of its key.
func (n *node) claimsLease() bool {
	return n.isRunning() && n.isValidator() && (n.identity.HasOverride || !n.identity.LacksLease(n.leaseHolders[n.key]))
}

// redirectObservers makes the observers that are connected to a standby of the node's key dial its holder.
func (n *node) redirectObservers() {
	for _, home := range n.run.sharedKeyNodes {
		if home.getOriginal() != n.getOriginal() || !home.claimsLease() {
			continue
		}
		for _, observer := range n.run.nodes {
			if observer.isRunning() && !observer.isValidator() && !observer.hasUpstreams() && observer.knowsKeyOf(home) &&
				observer.links[home.id].connectionID == 0 && observer.acceptsProcess(home) {
				n.run.scheduleDial(observer, home)
			}
		}
	}
}

// installConnection opens the node's end of the connection with id.
func (n *node) installConnection(remote *node, id uint32) {
	end := &n.links[remote.id]
	end.isStandby, end.isObserver = !n.acceptsProcess(remote), !remote.isValidator()
	end.connectionID, end.identity, end.lastArrivals = id, remote.identity, [2]time.Duration{}
	if !remote.isValidator() || end.isStandby || n.hasUpstreams() {
		return
	}
	if previous := n.validatorNodes[remote.key]; previous != remote {
		n.validatorNodes[remote.key] = remote
		if !n.links[previous.id].isStandby {
			n.run.closeConnection(n, previous, 0)
		}
	}
}

// promoteStandbys dials each machine of a shared key that would now get the validator connection.
func (n *node) promoteStandbys() {
	for _, remote := range n.run.sharedKeyNodes {
		if end := &n.links[remote.id]; end.connectionID == 0 {
			n.run.scheduleDial(n, remote)
		} else if end.isStandby && n.acceptsStandby(remote) {
			n.run.closeConnection(n, remote, 0)
		}
	}
}

func (n *node) acceptsStandby(remote *node) bool {
	if !n.knowsKeyOf(remote) {
		return false
	}
	held := &n.links[n.validatorNodes[remote.key].id]
	return held.connectionID == 0 || held.isStandby || n.links[remote.id].identity.CanDisplace(held.identity, n.leaseHolders[remote.key])
}

// SetIdentity implements transport.Connections.
func (e endpoint) SetIdentity(own transport.Identity) {
	if own == e.identity {
		return
	}
	e.identity = own
	for _, remote := range e.run.nodes {
		e.run.closeConnection(e.node, remote, 0)
	}
}

// SetLeaseHolders implements transport.Connections.
func (e endpoint) SetLeaseHolders(holders []transport.Identity) {
	copy(e.leaseHolders, holders)
	e.promoteStandbys()
	e.redirectObservers()
}

// IsStandbyAt implements transport.Connections.
func (e endpoint) IsStandbyAt(peer transport.PeerID) bool {
	remote := e.findPeerNode(peer)
	return remote != nil && int(peer) < len(e.validatorNodes) && e.links[remote.id].connectionID != 0 && remote.links[e.id].isStandby
}

// ReachesOnlyStandby implements transport.Connections. A node dials all machines, so it needs no search for the holder.
func (e endpoint) ReachesOnlyStandby(peer transport.PeerID) bool {
	end := e.findLink(peer)
	return e.isValidator() && int(peer) < len(e.validatorNodes) && end.connectionID != 0 && end.identity.LacksLease(e.leaseHolders[peer])
}

// FindStandbyValidator implements transport.Connections.
func (e endpoint) FindStandbyValidator(peer transport.PeerID) (validator transport.PeerID, isStandby bool) {
	if end := e.findLink(peer); end.isStandby && end.connectionID != 0 {
		index := e.indexes[e.findPeerNode(peer).id]
		return transport.PeerID(index), index >= 0
	}
	return 0, false
}

// ReplacePeer implements transport.Connections. The observer is connected to all others already.
func (e endpoint) ReplacePeer(peer transport.PeerID) {
	connectedCount := 0
	for validator := range transport.PeerID(len(e.validatorNodes)) {
		if e.IsConnected(validator) {
			connectedCount++
		}
	}
	if !e.isValidator() && connectedCount > observerConnectionCount && e.IsConnected(peer) {
		e.run.closeConnection(e.node, e.findPeerNode(peer), 0)
	}
}

// MeasureRoundTrip implements transport.Connections. It gives the propagation delay, as TCP's least round trip does.
func (e endpoint) MeasureRoundTrip(peer transport.PeerID) (roundTrip time.Duration, isKnown bool) {
	if !e.IsConnected(peer) {
		return 0, false
	}
	remote := e.findPeerNode(peer)
	return e.getPropagationDelay(remote) + remote.getPropagationDelay(e.node), true
}

func (n *node) getPropagationDelay(receiver *node) time.Duration {
	delay := n.spec.Latency + receiver.spec.Latency
	if delays := n.run.scenario.SiteDelays; delays != nil {
		delay += delays[n.spec.Site][receiver.spec.Site]
	}
	return delay
}

// GetInitialWindowBytes implements transport.Connections.
func (e endpoint) GetInitialWindowBytes(transport.PeerID) int {
	return e.run.scenario.InitialWindowBytes
}

// GetConnectionGeneration implements transport.Connections.
func (e endpoint) GetConnectionGeneration(peer transport.PeerID) uint64 {
	return uint64(e.findLink(peer).connectionID)
}

// GetConnectionKey implements transport.Connections.
func (e endpoint) GetConnectionKey(transport.PeerID) []byte { return e.run.network.ChainID[:] }

var _ transport.Connections = endpoint{}

// isStandbyOfSoleValidator reports whether the node has no source of blocks, since the processes of one key never connect.
func (n *node) isStandbyOfSoleValidator() bool {
	validators := n.run.latest.Validators
	index, found := validators.FindIndex(n.signer.PublicKey)
	return found && validators.Weights[index] == validators.TotalWeight &&
		slices.ContainsFunc(n.listHomes(), func(home *node) bool { return home != n && home.isRunning() && home.state == replica.StateVoting })
}
