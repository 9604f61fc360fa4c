// Package transport defines how the deterministic components address peers.
// Package mesh implements it over TLS, and the simulator over a virtual network.
package transport

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// PeerID identifies an authenticated peer. A validator's PeerID is its
// validator index; observers have values beyond the validator set.
type PeerID uint32

// FirstObserverID is the lowest PeerID that a transport gives an observer, so the validator set can grow without changing any.
const FirstObserverID PeerID = chain.MaxValidators

// Lane is a priority class. Except on LaneDatagram, messages of one lane to one peer stay in order.
type Lane uint8

const (
	// LaneLive carries consensus traffic and overtakes LaneBulk, which keeps only a small share of a busy connection.
	LaneLive Lane = iota
	// LaneBulk carries catch-up traffic.
	LaneBulk
	// LaneDatagram is LaneLive for a message that is not worth a retransmission. It may be lost or reordered on a working connection.
	LaneDatagram
)

// MaxMessageSize limits one message on either lane.
const MaxMessageSize = 4 << 20

// The first byte of a message is its kind. Kinds below FirstCatchUpRequestKind
// belong to consensus.
const (
	// FirstCatchUpRequestKind starts the kinds that the catch-up server handles.
	FirstCatchUpRequestKind = 64
	// FirstCatchUpResponseKind starts the kinds that the catch-up client handles.
	FirstCatchUpResponseKind = 96
	// FirstOptionalKind starts the kinds that a node ignores unless it implements them.
	FirstOptionalKind = 128
	// KindEpochs is that of the only message that a transport may deliver without authentication.
	KindEpochs = 250
	// KindAddressRequest and KindAddressRecords belong to the transport, which does not deliver them.
	KindAddressRequest, KindAddressRecords = 248, 249
)

// Transport sends messages without blocking. It may lose messages, for example
// when a connection breaks or a send queue is full. It is safe for concurrent use.
type Transport interface {
	// Send queues message for peer. Nobody may modify message afterwards, so one
	// slice can be sent to many peers.
	Send(peer PeerID, lane Lane, message []byte)
	// IsConnected reports whether a live connection to peer exists.
	IsConnected(peer PeerID) bool
	// GetUnsentBytes returns the bytes for peer that are queued, or sent and not acknowledged.
	GetUnsentBytes(peer PeerID) int
	// PauseReading delays or drops the messages from peer for duration.
	// It is for a peer that wastes work, but not provably.
	PauseReading(peer PeerID, duration time.Duration)
	// Penalize disconnects, with backoff, a peer that sent provably invalid data.
	Penalize(peer PeerID, cause error)
	// BanPeer disconnects an equivocator and refuses it from now on.
	BanPeer(peer PeerID)
}

// Process receives one node's messages and timer events. The node's loop and the
// simulator drive it. A replica implements it, and so does an attacker that wraps one.
type Process interface {
	HandleMessage(now time.Duration, peer PeerID, message []byte) error
	HandleConnected(now time.Duration, peer PeerID)
	Advance(now time.Duration) (deadline time.Duration, err error)
}
