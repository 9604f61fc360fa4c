// Package freshness tells a node how old its state is, by two deterministic mechanisms.
//
// A Tracker bounds the age by block time. It needs no messages, and assumes a roughly right clock.
//
// A ReadIndex orders a read after all final transfers, without a clock:
//
//  1. It gives a nonce to a Collector, its own or that of a peer, directly or through relays.
//  2. The Collector sends the digest of its waiting nonces to all validators.
//  3. Each signs the digest, its era, and a height above which it has voted for no transfer.
//  4. The read may proceed once the node has the heights of a quorum from one era.
//
// Invariants:
//  1. Only the home of an era's lease signs for that era, so a statement covers all votes of its key in it.
//  2. A validator that has voted for the last block of its era signs none. A quorum of statements therefore
//     shows that no later era, with other leases, had begun.
package freshness

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// The values are part of the peer protocol.
const (
	// KindRequest is followed by a nonce.
	KindRequest = transport.FirstOptionalKind + 72 + iota
	// KindQuery is followed by the digest of a list of nonces.
	KindQuery
	// KindStatement is followed by that digest and one statement.
	KindStatement
	// KindResponse is followed by the list of nonces, the lists that relays have added, and a list of statements.
	KindResponse
)

const (
	// A Collector starts one collection per interval, which limits the queries that any validator gets to 200/s.
	minInterval, intervalPerValidator = 50 * time.Millisecond, 5 * time.Millisecond
	// maxNonceCount limits one collection.
	maxNonceCount = 256
	statementSize = 2 + 8 + 8 + len(chain.Signature{})
)

// Position is what a validator states: it has voted for no transfer above Height, and is in Era.
type Position struct {
	Era    chain.Era
	Height chain.Height
}

// Config configures a ReadIndex.
type Config struct {
	Network *chain.Network
	// Self is not a validator index in an observer.
	Self      transport.PeerID
	Signer    chain.Signer
	Verifier  chain.Verifier
	Transport transport.Transport
	Reads     ReadQueue
	// Seed must be secret and differ between starts, because the nonces derive from it.
	Seed uint64
	// FindPosition returns false while the invariants forbid a statement.
	FindPosition func() (position Position, mayState bool)
	// IsStandbyAt, ReachesOnlyStandby and ReplacePeer are those of transport.Connections.
	IsStandbyAt, ReachesOnlyStandby func(transport.PeerID) bool
	ReplacePeer                     func(transport.PeerID)
}

func (c *Config) getInterval() time.Duration {
	return max(minInterval, time.Duration(c.Network.Validators.Len())*intervalPerValidator)
}

func (c *Config) isConnected(peer transport.PeerID) bool {
	return peer != c.Self && c.Transport.IsConnected(peer)
}

type nonce [16]byte

type statement struct {
	signer chain.ValidatorIndex
	Position
	signature chain.Signature
}

func (s *statement) appendFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(s.signer))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(s.Era)), uint64(s.Height))
}

func (s *statement) buildSigningMessage(network *chain.Network, digest chain.Hash) []byte {
	hash := chain.HashParts(chain.DomainReadIndex, network.ChainID[:], digest[:], s.appendFields(nil))
	return chain.BuildSigningMessage(chain.DomainReadIndex, hash)
}

func readStatement(reader *codec.Reader, validators *chain.ValidatorSet) (read statement) {
	read.signer, read.Era, read.Height = validators.ReadIndex(reader), chain.Era(reader.ReadUint64()), chain.Height(reader.ReadUint64())
	reader.ReadInto(read.signature[:])
	return read
}

func appendNonces(buffer []byte, nonces []nonce) []byte {
	buffer = codec.AppendCount(buffer, len(nonces))
	for _, each := range nonces {
		buffer = append(buffer, each[:]...)
	}
	return buffer
}

func computeDigest(nonces []nonce) chain.Hash {
	return chain.HashParts(chain.DomainFreshnessNonces, appendNonces(nil, nonces))
}

// message leaves empty the fields that its kind lacks.
type message struct {
	kind   byte
	digest chain.Hash
	nonces []nonce
	// relayedNonces has the list of each relay that the response has passed, in that order.
	relayedNonces [][]nonce
	statements    []statement
}

func (m *message) encodeMessage() []byte {
	buffer := []byte{m.kind}
	switch m.kind {
	case KindRequest:
		buffer = append(buffer, m.nonces[0][:]...)
	case KindQuery, KindStatement:
		buffer = append(buffer, m.digest[:]...)
	case KindResponse:
		buffer = codec.AppendCount(appendNonces(buffer, m.nonces), len(m.relayedNonces))
		for _, nonces := range m.relayedNonces {
			buffer = appendNonces(buffer, nonces)
		}
		buffer = codec.AppendCount(buffer, len(m.statements))
	}
	for index := range m.statements {
		buffer = append(m.statements[index].appendFields(buffer), m.statements[index].signature[:]...)
	}
	return buffer
}

func decodeMessage(validators *chain.ValidatorSet, encoded []byte) (*message, error) {
	reader := codec.NewReader(encoded)
	decoded := &message{kind: reader.ReadUint8()}
	readNonces := func(count int) []nonce {
		nonces := make([]nonce, count)
		for index := range nonces {
			reader.ReadInto(nonces[index][:])
		}
		return nonces
	}
	switch decoded.kind {
	case KindRequest:
		decoded.nonces = readNonces(1)
	case KindQuery:
		decoded.digest = chain.ReadHash(reader)
	case KindStatement:
		decoded.digest = chain.ReadHash(reader)
		decoded.statements = []statement{readStatement(reader, validators)}
	case KindResponse:
		decoded.nonces = readNonces(reader.ReadCount(maxNonceCount, len(nonce{})))
		for range reader.ReadCount(maxRelayDepth, 1) {
			decoded.relayedNonces = append(decoded.relayedNonces, readNonces(reader.ReadCount(maxNonceCount, len(nonce{}))))
		}
		for range reader.ReadCount(validators.Len(), statementSize) {
			decoded.statements = append(decoded.statements, readStatement(reader, validators))
		}
	default:
		reader.Failf("unknown kind %d", decoded.kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("read index message: %w", err)
	}
	return decoded, nil
}
