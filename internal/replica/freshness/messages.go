// Package freshness bounds the age of the state of a node that signs no units. Blocks have no
// timestamps, so hostile peers could otherwise delay the chain unnoticed. Both sides are deterministic.
//
//  1. The node's Monitor sends a nonce to one peer.
//  2. That peer's Collector sends the digest of its waiting nonces to a random half of the weight.
//  3. Each of those validators signs a statement: the digest, its certified height and its own lag.
//  4. The Collector passes the statements on, with the nonces.
//
// Over a third of the weight includes an honest validator. A node that has reached the heights of such
// statements therefore holds every block that this validator had certified when the node drew the nonce.
//
// A ReadIndex uses the same exchange, with other message kinds, to order single reads after all final transfers.
package freshness

import (
	"encoding/binary"
	"fmt"
	"math"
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
	// KindResponse is followed by the list of nonces and a list of statements.
	KindResponse
	// FirstReadIndexKind starts the same four kinds for a ReadIndex.
	FirstReadIndexKind
	// LastReadIndexKind is the response to a ReadIndex.
	LastReadIndexKind = KindResponse + readIndexKindOffset

	readIndexKindOffset = FirstReadIndexKind - KindRequest
)

const (
	// MaxAge is the age, including the lag of its signer, at which a statement expires.
	MaxAge = 10 * time.Second

	// A Collector starts one collection per interval, which limits the queries that any validator gets to about 100/s.
	minInterval, intervalPerValidator = 500 * time.Millisecond, 5 * time.Millisecond

	// minReadIndexInterval replaces minInterval for a ReadIndex.
	minReadIndexInterval = 50 * time.Millisecond

	// maxNonceCount limits one collection.
	maxNonceCount = 256
	statementSize = 2 + 8 + 4 + len(chain.Signature{})
)

// Config configures a Collector or a Monitor.
type Config struct {
	Network *chain.Network
	// Self is not a validator index in an observer.
	Self transport.PeerID
	// With a nil Signer, a Collector signs nothing.
	Signer    chain.Signer
	Verifier  chain.Verifier
	Transport transport.Transport
	// Seed must be secret and differ between starts, because the nonces derive from it.
	Seed uint64
	// GetHeight returns the height of the node's latest certificate.
	GetHeight func() chain.Height
	// GetLag returns a validator's lag behind the network.
	GetLag func() time.Duration
	// LacksSupport reports whether a connected peer is of a release without these messages. It may be nil.
	LacksSupport func(transport.PeerID) bool
	// ReplacePeer makes an observer connect to another validator instead of this one. It may be nil.
	ReplacePeer func(transport.PeerID)
	// isReadIndex is set by NewReadIndex.
	isReadIndex bool
}

func (c *Config) getInterval() time.Duration {
	interval := time.Duration(c.Network.Validators.Len()) * intervalPerValidator
	if c.isReadIndex {
		return max(minReadIndexInterval, interval)
	}
	return max(minInterval, interval)
}

// sumConnectedWeight returns the weight of the connected validators, and of those among them that lack support.
func (c *Config) sumConnectedWeight() (connectedWeight, unsupportedWeight chain.Weight) {
	for index, weight := range c.Network.Validators.Weights {
		if peer := transport.PeerID(index); c.isConnected(peer) {
			connectedWeight += weight
			if c.lacksSupport(peer) {
				unsupportedWeight += weight
			}
		}
	}
	return connectedWeight, unsupportedWeight
}

func (c *Config) isConnected(peer transport.PeerID) bool {
	return peer != c.Self && c.Transport.IsConnected(peer)
}

func (c *Config) lacksSupport(peer transport.PeerID) bool {
	return c.LacksSupport != nil && c.LacksSupport(peer)
}

type nonce [16]byte

// statement says that signer had certified no block above height, and was at most lag behind the network.
// For a ReadIndex, it also says that signer had voted for no transfer above height, and lag is 0.
type statement struct {
	signer chain.ValidatorIndex
	height chain.Height
	lag    time.Duration
	// unsupportedWeight is that of the signer's connected peers without support. Only a ReadIndex transmits it.
	unsupportedWeight chain.Weight
	signature         chain.Signature
}

func (s *statement) appendFields(buffer []byte, isReadIndex bool) []byte {
	if isReadIndex {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.unsupportedWeight))
	}
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(s.signer)), uint64(s.height))
	return binary.BigEndian.AppendUint32(buffer, uint32(min(s.lag.Milliseconds(), math.MaxUint32)))
}

func (s *statement) buildSigningMessage(network *chain.Network, digest chain.Hash, isReadIndex bool) []byte {
	domain := chain.DomainFreshness
	if isReadIndex {
		domain = chain.DomainReadIndex
	}
	return chain.BuildSigningMessage(domain, chain.HashParts(domain, network.ChainID[:], digest[:], s.appendFields(nil, isReadIndex)))
}

func readStatement(reader *codec.Reader, validators *chain.ValidatorSet, isReadIndex bool) (read statement) {
	if isReadIndex {
		read.unsupportedWeight = chain.Weight(reader.ReadUint64())
	}
	read.signer, read.height = validators.ReadIndex(reader), chain.Height(reader.ReadUint64())
	read.lag = time.Duration(reader.ReadUint32()) * time.Millisecond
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
	// kind is from KindRequest to KindResponse. With isReadIndex, it is encoded with readIndexKindOffset.
	kind        byte
	isReadIndex bool
	digest      chain.Hash
	nonces      []nonce
	statements  []statement
}

func (m *message) encodeMessage() []byte {
	buffer := []byte{m.kind}
	if m.isReadIndex {
		buffer[0] += readIndexKindOffset
	}
	switch m.kind {
	case KindRequest:
		buffer = append(buffer, m.nonces[0][:]...)
	case KindQuery, KindStatement:
		buffer = append(buffer, m.digest[:]...)
	case KindResponse:
		buffer = codec.AppendCount(appendNonces(buffer, m.nonces), len(m.statements))
	}
	for index := range m.statements {
		buffer = append(m.statements[index].appendFields(buffer, m.isReadIndex), m.statements[index].signature[:]...)
	}
	return buffer
}

func decodeMessage(validators *chain.ValidatorSet, encoded []byte) (*message, error) {
	reader := codec.NewReader(encoded)
	decoded := &message{kind: reader.ReadUint8()}
	if decoded.kind >= FirstReadIndexKind && decoded.kind <= LastReadIndexKind {
		decoded.kind, decoded.isReadIndex = decoded.kind-readIndexKindOffset, true
	}
	readNonces := func(count int) {
		decoded.nonces = make([]nonce, count)
		for index := range decoded.nonces {
			reader.ReadInto(decoded.nonces[index][:])
		}
	}
	switch decoded.kind {
	case KindRequest:
		readNonces(1)
	case KindQuery:
		decoded.digest = chain.ReadHash(reader)
	case KindStatement:
		decoded.digest = chain.ReadHash(reader)
		decoded.statements = []statement{readStatement(reader, validators, decoded.isReadIndex)}
	case KindResponse:
		readNonces(reader.ReadCount(maxNonceCount, len(nonce{})))
		for range reader.ReadCount(validators.Len(), statementSize) {
			decoded.statements = append(decoded.statements, readStatement(reader, validators, decoded.isReadIndex))
		}
	default:
		reader.Failf("unknown kind %d", decoded.kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("freshness message: %w", err)
	}
	return decoded, nil
}
