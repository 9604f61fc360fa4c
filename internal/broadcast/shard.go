// Package broadcast spreads one byte string from a leader to every validator
// through relays. The leader splits the data into Reed-Solomon shards, commits to
// them with a Merkle root, signs the root and sends each shard to one relay, which
// forwards it unchanged. Any DataShards of them yield the data. The package is
// deterministic and does no I/O.
//
// A shard message has this layout:
//
//	header, the same in every shard:
//	  kind (1) version (1) era (8) round (4) leader (2) data length (4)
//	  data shard count (1) shard count n (1) relays (2n) Merkle root (32)
//	leader's signature over the chain id and the header (64)
//	index (1)
//	Merkle proof, leaf level first (32 * ceil(log2 n))
//	body (ceil(data length / data shard count), at least 1)
package broadcast

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/codec"
	"github.com/bulrush-network/bulrush/internal/transport"
)

const (
	// MaxShards limits the shards of one broadcast.
	MaxShards = 64
	// MaxCodedBytes limits the sum of all shard bodies of one broadcast, and so the
	// work and memory that a leader can demand from a decoder.
	MaxCodedBytes = 4 * transport.MaxMessageSize

	formatVersion = 1
	hashSize      = len(chain.Hash{})
)

var (
	// ErrInvalidShard is wrapped by errors that are the fault of the peer that sent the shard.
	ErrInvalidShard = errors.New("invalid shard")
	// ErrInconsistent is wrapped by the error for signed shards that are not one
	// code word. It is the fault of the leader, not of the sender.
	ErrInconsistent = errors.New("inconsistent broadcast")
)

// Key identifies a broadcast. An honest leader signs one root per key.
type Key struct {
	Era    chain.Era
	Round  chain.Round
	Leader chain.ValidatorIndex
}

// Shard is a parsed but unverified shard message.
type Shard struct {
	Key Key
	// Relay is the validator that forwards this shard.
	Relay chain.ValidatorIndex
	// Index is the shard's position in the code word, below TotalShards.
	Index int
	// DataShards of the TotalShards shards yield DataLength bytes.
	DataShards, TotalShards, DataLength int
	// Root commits to all shard bodies.
	Root chain.Hash

	signature           chain.Signature
	header, proof, body []byte
}

// Encode returns one message per relay, in the order of relays; each starts with
// kind. Any dataShards of them yield data. Only the leader may appear in relays
// more than once.
func Encode(network *chain.Network, signer chain.Signer, key Key, data []byte, dataShards int,
	relays []chain.ValidatorIndex, kind byte) ([][]byte, error) {
	if err := validateShape(network, key, len(data), dataShards, relays); err != nil {
		return nil, fmt.Errorf("encode broadcast: %w", err)
	}
	bodySize := getBodySize(len(data), dataShards)
	bodyOffset := getBodyOffset(len(relays))
	messages, bodies := make([][]byte, len(relays)), make([][]byte, len(relays))
	for index := range messages {
		messages[index] = make([]byte, bodyOffset+bodySize)
		bodies[index] = messages[index][bodyOffset:]
	}
	if err := encodeBodies(bodies, data, dataShards); err != nil {
		return nil, fmt.Errorf("encode broadcast: %w", err)
	}
	var leaves [MaxShards]chain.Hash
	for index, body := range bodies {
		if dataShards == 1 && index > 0 {
			leaves[index] = leaves[0]
		} else {
			leaves[index] = hashBody(body)
		}
	}
	tree := buildTree(leaves[:len(relays)])
	header := appendHeader(nil, kind, key, len(data), dataShards, relays, tree.getRoot())
	signature := signer.Sign(buildSigningMessage(network, header))
	for index, message := range messages {
		prefix := append(append(message[:0], header...), signature[:]...)
		tree.appendProof(append(prefix, byte(index)), index)
	}
	return messages, nil
}

// DecodeShard parses message without hashing it. The shard aliases message.
func DecodeShard(network *chain.Network, message []byte) (*Shard, error) {
	reader := codec.NewReader(message)
	reader.ReadUint8() // The caller dispatches on the kind.
	if version := reader.ReadUint8(); version != formatVersion {
		reader.Failf("version %d, expected %d", version, formatVersion)
	}
	shard := &Shard{Key: Key{chain.Era(reader.ReadUint64()), chain.Round(reader.ReadUint32()), chain.ValidatorIndex(reader.ReadUint16())}}
	shard.DataLength = int(reader.ReadUint32())
	shard.DataShards = int(reader.ReadUint8())
	shard.TotalShards = int(reader.ReadUint8())
	relays := make([]chain.ValidatorIndex, 0, MaxShards)
	for range shard.TotalShards {
		relays = append(relays, chain.ValidatorIndex(reader.ReadUint16()))
	}
	shard.Root = chain.ReadHash(reader)
	shard.header = message[:len(message)-reader.Len()]
	reader.ReadInto(shard.signature[:])
	shard.Index = int(reader.ReadUint8())
	if err := validateShape(network, shard.Key, shard.DataLength, shard.DataShards, relays); err != nil {
		reader.Failf("%v", err)
	} else if shard.Index >= shard.TotalShards {
		reader.Failf("index %d among %d shards", shard.Index, shard.TotalShards)
	} else {
		shard.Relay = relays[shard.Index]
		shard.proof = reader.ReadBytes(hashSize * getTreeDepth(shard.TotalShards))
		shard.body = reader.ReadBytes(getBodySize(shard.DataLength, shard.DataShards))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidShard, err)
	}
	return shard, nil
}

// validateShape checks the limits that Encode and DecodeShard share.
func validateShape(network *chain.Network, key Key, dataLength, dataShards int, relays []chain.ValidatorIndex) error {
	validatorCount := network.Validators.Len()
	switch {
	case int(key.Leader) >= validatorCount:
		return fmt.Errorf("leader %d in a set of %d", key.Leader, validatorCount)
	case dataShards < 1 || dataShards > len(relays) || len(relays) > MaxShards:
		return fmt.Errorf("%d data shards of %d, expected 1 <= data shards <= shards <= %d", dataShards, len(relays), MaxShards)
	case dataLength < 0 || dataLength > transport.MaxMessageSize:
		return fmt.Errorf("data length %d exceeds the limit %d", dataLength, transport.MaxMessageSize)
	}
	bodySize := getBodySize(dataLength, dataShards)
	if size := getBodyOffset(len(relays)) + bodySize; size > transport.MaxMessageSize {
		return fmt.Errorf("shard message of %d bytes exceeds the limit %d", size, transport.MaxMessageSize)
	}
	if bodySize*len(relays) > MaxCodedBytes {
		return fmt.Errorf("%d shards of %d bytes exceed the limit of %d coded bytes", len(relays), bodySize, MaxCodedBytes)
	}
	var assigned [chain.MaxValidators]bool
	for _, relay := range relays {
		if int(relay) >= validatorCount {
			return fmt.Errorf("relay %d in a set of %d", relay, validatorCount)
		}
		if assigned[relay] && relay != key.Leader {
			return fmt.Errorf("relay %d has more than one shard", relay)
		}
		assigned[relay] = true
	}
	return nil
}

func appendHeader(buffer []byte, kind byte, key Key, dataLength, dataShards int, relays []chain.ValidatorIndex, root chain.Hash) []byte {
	buffer = append(buffer, kind, formatVersion)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(key.Era))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(key.Round))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(key.Leader))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(dataLength))
	buffer = append(buffer, byte(dataShards), byte(len(relays)))
	for _, relay := range relays {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(relay))
	}
	return append(buffer, root[:]...)
}

// buildSigningMessage hashes more than 64 bytes, so it never collides with a tree node.
func buildSigningMessage(network *chain.Network, header []byte) []byte {
	return chain.BuildSigningMessage(chain.DomainBroadcast, chain.HashParts(chain.DomainBroadcast, network.ChainID[:], header))
}

func getBodySize(dataLength, dataShards int) int { return max(1, (dataLength+dataShards-1)/dataShards) }

func getBodyOffset(totalShards int) int {
	const fixedFieldBytes = 22 + hashSize + len(chain.Signature{}) + 1
	return fixedFieldBytes + 2*totalShards + hashSize*getTreeDepth(totalShards)
}
