package transport

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Identity distinguishes the processes that hold one validator key.
type Identity struct {
	// HomeID is that of the process's home, and Token exists only in its memory.
	HomeID, Token [16]byte
	// HasOverride is set if the home may resume a lease that does not name it, as the first home of a key may.
	HasOverride bool
}

// computeRank orders processes by their claim to the connection of a key whose lease names holder.
func (i Identity) computeRank(holder Identity) int {
	switch isNamed := holder != (Identity{}) && i.HomeID == holder.HomeID; {
	case isNamed && i.Token == holder.Token:
		return 3
	case isNamed:
		return 2
	case i.HasOverride:
		return 1
	}
	return 0
}

// LacksLease reports whether the process i is of another home than the one that a lease of holder belongs to.
func (i Identity) LacksLease(holder Identity) bool {
	if holder == (Identity{}) {
		return i != holder && !i.HasOverride
	}
	return i.HomeID != holder.HomeID
}

// CanDisplace reports whether the process i takes the validator connection from the reachable process current,
// if the lease of their key names holder. A process replaces its own connection.
func (i Identity) CanDisplace(current, holder Identity) bool {
	return i == current || i.computeRank(holder) > current.computeRank(holder)
}

// Connections describes and controls the connections of a Transport. It is safe for concurrent use.
//
// A node has one validator connection per key. It belongs to the process that the key's lease names, else to one
// of the lease's home, else to one with an override, else to the first that connects. Any other process of that key
// is a standby: it gets the PeerID of an observer, until the validator connection fails or the lease changes. It then connects again.
type Connections interface {
	// SetIdentity sets what this node's handshakes announce. A change closes all connections.
	SetIdentity(own Identity)
	// SetNetwork follows a change of the epoch that leaves this node's key at its index, or outside the set.
	// The validators that keep their keys keep their connections.
	SetNetwork(network *chain.Network)
	// SetLeaseHolders gives the identity in each validator's lease, or zero if the lease names no process.
	SetLeaseHolders(holders []Identity)
	// IsStandbyAt reports whether the validator peer is connected and treats this node as an observer.
	// Process.HandleConnected is called again when that becomes known.
	IsStandbyAt(peer PeerID) bool
	// ReachesOnlyStandby reports whether the validator connection of peer belongs to a process that lacks the key's lease.
	// The transport then keeps dialing the key. The result is false in an observer.
	ReachesOnlyStandby(peer PeerID) bool
	// FindStandbyValidator returns the validator whose key the connected standby peer has proved.
	FindStandbyValidator(peer PeerID) (validator PeerID, isStandby bool)
	// ReplacePeer makes an observer connect to another validator instead of peer.
	ReplacePeer(peer PeerID)
	// MeasureRoundTrip returns the round-trip time to peer, if it is known.
	MeasureRoundTrip(peer PeerID) (roundTrip time.Duration, isKnown bool)
	// GetInitialWindowBytes returns the bytes that an idle connection to peer sends without waiting for an acknowledgment, or 0 if that is unknown.
	GetInitialWindowBytes(peer PeerID) int
	// GetDatagramLossRate returns the result of a LossMeter for the received datagrams.
	GetDatagramLossRate() float64
	// GetConnectionGeneration returns a number that differs between the connections of peer, or 0 without one.
	GetConnectionGeneration(peer PeerID) uint64
	// GetConnectionKey returns a secret of the two ends of the connection to peer, or nil. Only one goroutine may call it.
	GetConnectionKey(peer PeerID) []byte
}
