// Package aggregation carries small messages of many validators to one collector in few packets.
// The origin seals its message with the key of its connection to the collector, so an aggregator
// can drop or delay a message, but cannot forge, change or repeat one. The package is deterministic.
//
//	sealed message: KindSealed (1) collector (2) entry
//	aggregate:      KindAggregate (1), then for each message: origin (2) entry
//	entry:          tag (16) sequence (8) message (prefixed with its length)
//
// The tag is HMAC-SHA-256 over the origin, the sequence and the message.
package aggregation

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// The kinds of the two messages.
const (
	KindSealed = transport.FirstCatchUpRequestKind - 2 + iota
	KindAggregate
)

const (
	maxMessageSize = 1 << 10
	tagSize        = 16
)

type entry struct {
	tag      []byte
	sequence uint64
	message  []byte
}

func (e entry) appendEncoding(buffer []byte) []byte {
	return codec.AppendPrefixed(binary.BigEndian.AppendUint64(append(buffer, e.tag...), e.sequence), e.message)
}

func readEntry(reader *codec.Reader) entry {
	read := entry{reader.ReadBytes(tagSize), reader.ReadUint64(), reader.ReadPrefixed(maxMessageSize)}
	if len(read.message) == 0 {
		reader.Failf("sealed message is empty")
	}
	return read
}

func (e entry) computeTag(key []byte, origin chain.ValidatorIndex) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(origin)), e.sequence))
	mac.Write(e.message)
	return mac.Sum(nil)[:tagSize]
}

// KeySource returns a secret of the current connection to peer, or nil without a connection.
type KeySource func(peer transport.PeerID) []byte

// Sealer seals the messages of one validator and opens those for it.
type Sealer struct {
	validators *chain.ValidatorSet
	self       chain.ValidatorIndex
	getKey     KeySource
	// lastSequences holds the highest sequence of each origin, this validator included.
	lastSequences []uint64
}

// NewSealer returns the sealer of validator self. If getKey is nil, it seals and opens nothing.
func NewSealer(validators *chain.ValidatorSet, self chain.ValidatorIndex, getKey KeySource) *Sealer {
	if getKey == nil {
		getKey = func(transport.PeerID) []byte { return nil }
	}
	return &Sealer{validators: validators, self: self, getKey: getKey, lastSequences: make([]uint64, validators.Len())}
}

// SetValidators takes the set of a later epoch. The sequences continue, as the connections do.
func (s *Sealer) SetValidators(validators *chain.ValidatorSet) {
	s.validators, s.lastSequences = validators, append(s.lastSequences, make([]uint64, validators.Len()-len(s.lastSequences))...)
}

// ResetPeer follows a new connection, which has a new key.
func (s *Sealer) ResetPeer(peer chain.ValidatorIndex) { s.lastSequences[peer] = 0 }

// SealMessage returns what to send to aggregators, or nil if message is too large or collector is not connected.
func (s *Sealer) SealMessage(collector chain.ValidatorIndex, message []byte) []byte {
	key := s.getKey(transport.PeerID(collector))
	if key == nil || len(message) > maxMessageSize {
		return nil
	}
	s.lastSequences[s.self]++
	sealed := entry{sequence: s.lastSequences[s.self], message: message}
	sealed.tag = sealed.computeTag(key, s.self)
	return sealed.appendEncoding(binary.BigEndian.AppendUint16([]byte{KindSealed}, uint16(collector)))
}

// OpenAggregate calls deliver for each authentic message that is newer than its origin's last.
// A wrong tag is no error, because the origin may have made it or have reconnected since.
func (s *Sealer) OpenAggregate(encoded []byte, deliver func(origin chain.ValidatorIndex, message []byte)) error {
	reader := codec.NewReader(encoded[1:])
	for count := 0; reader.Len() > 0 && count < maxAggregateEntries; count++ {
		origin, opened := s.validators.ReadIndex(reader), readEntry(reader)
		if reader.Err() != nil || origin == s.self || opened.sequence <= s.lastSequences[origin] {
			continue
		}
		if key := s.getKey(transport.PeerID(origin)); key != nil && hmac.Equal(opened.tag, opened.computeTag(key, origin)) {
			s.lastSequences[origin] = opened.sequence
			deliver(origin, bytes.Clone(opened.message))
		}
	}
	return reader.Finish()
}
