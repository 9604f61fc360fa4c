// Package broadcast spreads one byte string from a leader to every validator
// through relays. The leader splits the data into Reed-Solomon shards, commits to
// them with a Merkle root, signs the root and sends each shard to one relay per
// group of receivers, which forwards it unchanged. Any DataShards of the shards
// yield the data. The package is deterministic and does no I/O.
//
// A shard message has this layout:
//
//	header, the same in every shard:
//	  kind (1) version (1) era (8) round (4) flags and leader (2) data length (4)
//	  data shard count (1) shard count n (1) group count g (1)
//	  relays, by group and then by shard index (2gn)
//	  only in version 3: the group of each receiver, by shard index and then by validator
//	  only in version 4: the same in ceil(log2 g) bits each, lowest bit first
//	  Merkle root (32)
//	leader's signature over the chain id and the header (64)
//	index (1)
//	Merkle proof, leaf level first (32 * ceil(log2 n))
//	body (ceil(data length / data shard count), at least 1)
package broadcast

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	// MaxShards limits the shards of one broadcast.
	MaxShards = 64
	// MaxRelays limits the relays of one broadcast, over all groups.
	MaxRelays = 128
	// MaxCodedBytes limits the sum of all shard bodies of one broadcast, and so the
	// work and memory that a leader can demand from a decoder.
	MaxCodedBytes = 4 * transport.MaxMessageSize

	// These bits of the leader field encode Key.IsWitness and Key.IsPart.
	witnessFlag, partFlag = 1 << 15, 1 << 14

	// A header of assignedFormatVersion has the receivers' groups, and one of formatVersion has none.
	// packedFormatVersion has the result of PackGroups instead.
	formatVersion         = 2
	assignedFormatVersion = 3
	packedFormatVersion   = 4
	hashSize              = len(chain.Hash{})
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
	// IsWitness marks the bundle that a leader may broadcast before its proposal, which ends in its witness.
	IsWitness bool
	// IsPart marks the part of its payload that a leader may broadcast before its turn.
	IsPart bool
}

// Shard is a parsed but unverified shard message.
type Shard struct {
	Key Key
	// Index is the shard's position in the code word, below TotalShards.
	Index int
	// DataShards of the TotalShards shards yield DataLength bytes.
	DataShards, TotalShards, DataLength int
	// GroupCount is the number of receiver groups. Each has its own relay for every shard.
	GroupCount int
	// Root commits to all shard bodies.
	Root chain.Hash

	signature           chain.Signature
	header, proof, body []byte
	// headerHash identifies the broadcast in place of header, which can take tens of kilobytes.
	headerHash chain.Hash
	// encodedRelays and receiverGroups are within header. The latter is empty if the leader assigned none.
	encodedRelays, receiverGroups []byte
	// receiverGroups has validatorCount groups of groupBits bits for each shard index.
	validatorCount, groupBits int
}

func (s *Shard) getGroupRelay(index, group int) chain.ValidatorIndex {
	return chain.ValidatorIndex(binary.BigEndian.Uint16(s.encodedRelays[2*(group*s.TotalShards+index):]))
}

// IsRelay reports whether validator forwards this shard to a group.
func (s *Shard) IsRelay(validator chain.ValidatorIndex) bool {
	for group := range s.GroupCount {
		if s.getGroupRelay(s.Index, group) == validator {
			return true
		}
	}
	return false
}

// IsServedByLeader reports whether validator is a relay whose one shard is the whole data.
func (s *Shard) IsServedByLeader(validator chain.ValidatorIndex) bool {
	for position := 0; s.DataShards == 1 && position < s.GroupCount*s.TotalShards; position++ {
		if s.getGroupRelay(position, 0) == validator {
			return true
		}
	}
	return false
}

// GetRelay returns the relay that forwards the shard with index to receiver. By default each index
// groups the receivers differently, so few receivers have the same relays.
func (s *Shard) GetRelay(index int, receiver chain.ValidatorIndex) chain.ValidatorIndex {
	return s.getGroupRelay(index, s.getGroup(index, receiver))
}

func (s *Shard) getGroup(index int, receiver chain.ValidatorIndex) int {
	group := int(receiver) + index*(int(receiver)/s.GroupCount)
	if len(s.receiverGroups) != 0 {
		group = readGroup(s.receiverGroups, index*s.validatorCount+int(receiver), s.groupBits)
	}
	return group % s.GroupCount
}

// Encode returns totalShards messages that start with kind. Any dataShards of them
// yield data. relays holds totalShards relays for each group: relays[i] forwards
// message i%totalShards to group i/totalShards. Only the leader may appear in
// relays more than once. receiverGroups is empty or comes from Topology.AssignReceivers or PackGroups.
func Encode(network *chain.Network, signer chain.Signer, key Key, data []byte, dataShards, totalShards int,
	relays []chain.ValidatorIndex, kind byte, receiverGroups ...byte) ([][]byte, error) {
	return BuildShards(network, signer, key, len(data), dataShards, totalShards, relays, kind,
		func(bodies [][]byte) error { return encodeBodies(bodies, data, dataShards) }, receiverGroups...)
}

// BuildShards is Encode for the shard bodies that fillBodies writes into zeroed buffers.
func BuildShards(network *chain.Network, signer chain.Signer, key Key, dataLength, dataShards, totalShards int,
	relays []chain.ValidatorIndex, kind byte, fillBodies func(bodies [][]byte) error, receiverGroups ...byte) ([][]byte, error) {
	if err := validateShape(network, key, dataLength, dataShards, totalShards, relays); err != nil {
		return nil, fmt.Errorf("encode broadcast: %w", err)
	}
	bodySize := getBodySize(dataLength, dataShards)
	bodyOffset := getBodyOffset(totalShards, len(relays)) + len(receiverGroups)
	messages, bodies := make([][]byte, totalShards), make([][]byte, totalShards)
	for index := range messages {
		messages[index] = make([]byte, bodyOffset+bodySize)
		bodies[index] = messages[index][bodyOffset:]
	}
	if err := fillBodies(bodies); err != nil {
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
	tree := buildTree(leaves[:totalShards])
	header := appendHeader(nil, kind, key, dataLength, dataShards, totalShards, relays, tree.getRoot(), receiverGroups...)
	if len(receiverGroups) != 0 && len(receiverGroups) < totalShards*network.Validators.Len() {
		header[1] = packedFormatVersion
	}
	signature := signer.Sign(buildSigningMessage(network, header))
	for index, message := range messages {
		prefix := append(append(message[:0], header...), signature[:]...)
		tree.appendProof(append(prefix, byte(index)), index)
	}
	return messages, nil
}

// ReadEra returns the era of a shard, whose other fields depend on that era's validator set.
func ReadEra(message []byte) chain.Era {
	reader := codec.NewReader(message)
	reader.ReadBytes(2)
	return chain.Era(reader.ReadUint64())
}

// DecodeShard parses message, and hashes only its header. The shard aliases message.
func DecodeShard(network *chain.Network, message []byte) (*Shard, error) {
	reader := codec.NewReader(message)
	reader.ReadUint8() // The caller dispatches on the kind.
	version := reader.ReadUint8()
	if version < formatVersion || version > packedFormatVersion {
		reader.Failf("version %d, expected %d to %d", version, formatVersion, packedFormatVersion)
	}
	era, round, leader := chain.Era(reader.ReadUint64()), chain.Round(reader.ReadUint32()), reader.ReadUint16()
	shard := &Shard{Key: Key{era, round, chain.ValidatorIndex(leader &^ (witnessFlag | partFlag)), leader&witnessFlag != 0, leader&partFlag != 0}}
	if shard.Key.IsWitness && shard.Key.IsPart {
		reader.Failf("both the witness flag and the part flag are set")
	}
	shard.DataLength = int(reader.ReadUint32())
	shard.DataShards = int(reader.ReadUint8())
	shard.TotalShards = int(reader.ReadUint8())
	shard.GroupCount = int(reader.ReadUint8())
	shard.encodedRelays = reader.ReadBytes(2 * shard.GroupCount * shard.TotalShards)
	relays := make([]chain.ValidatorIndex, 0, MaxRelays)
	for encoded := range slices.Chunk(shard.encodedRelays, 2) {
		relays = append(relays, chain.ValidatorIndex(binary.BigEndian.Uint16(encoded)))
	}
	if version != formatVersion {
		shard.validatorCount, shard.groupBits = network.Validators.Len(), countGroupBits(shard.GroupCount, version == packedFormatVersion)
		shard.receiverGroups = reader.ReadBytes(countGroupBytes(shard.TotalShards*shard.validatorCount, shard.groupBits))
	}
	shard.Root = chain.ReadHash(reader)
	shard.header = message[:len(message)-reader.Len()]
	reader.ReadInto(shard.signature[:])
	shard.Index = int(reader.ReadUint8())
	if err := validateShape(network, shard.Key, shard.DataLength, shard.DataShards, shard.TotalShards, relays); err != nil {
		reader.Failf("%v", err)
	} else if shard.Index >= shard.TotalShards {
		reader.Failf("index %d among %d shards", shard.Index, shard.TotalShards)
	} else {
		shard.proof = reader.ReadBytes(hashSize * getTreeDepth(shard.TotalShards))
		shard.body = reader.ReadBytes(getBodySize(shard.DataLength, shard.DataShards))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidShard, err)
	}
	shard.headerHash = sha256.Sum256(shard.header)
	return shard, nil
}

// validateShape checks the limits that Encode and DecodeShard share.
func validateShape(network *chain.Network, key Key, dataLength, dataShards, totalShards int, relays []chain.ValidatorIndex) error {
	validatorCount := network.Validators.Len()
	switch {
	case int(key.Leader) >= validatorCount:
		return fmt.Errorf("leader %d in a set of %d", key.Leader, validatorCount)
	case dataShards < 1 || dataShards > totalShards || totalShards > MaxShards:
		return fmt.Errorf("%d data shards of %d, expected 1 <= data shards <= shards <= %d", dataShards, totalShards, MaxShards)
	case len(relays) == 0 || len(relays) > MaxRelays || len(relays)%totalShards != 0:
		return fmt.Errorf("%d relays, expected a positive multiple of %d shards up to %d", len(relays), totalShards, MaxRelays)
	case dataLength < 0 || dataLength > transport.MaxMessageSize:
		return fmt.Errorf("data length %d exceeds the limit %d", dataLength, transport.MaxMessageSize)
	}
	bodySize := getBodySize(dataLength, dataShards)
	if size := getBodyOffset(totalShards, len(relays)) + bodySize; size > transport.MaxMessageSize {
		return fmt.Errorf("shard message of %d bytes exceeds the limit %d", size, transport.MaxMessageSize)
	}
	if bodySize*totalShards > MaxCodedBytes {
		return fmt.Errorf("%d shards of %d bytes exceed the limit of %d coded bytes", totalShards, bodySize, MaxCodedBytes)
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

func appendHeader(buffer []byte, kind byte, key Key, dataLength, dataShards, totalShards int,
	relays []chain.ValidatorIndex, root chain.Hash, receiverGroups ...byte) []byte {
	version := byte(formatVersion)
	if len(receiverGroups) != 0 {
		version = assignedFormatVersion
	}
	buffer = append(buffer, kind, version)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(key.Era))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(key.Round))
	leader := uint16(key.Leader)
	if key.IsWitness {
		leader |= witnessFlag
	}
	if key.IsPart {
		leader |= partFlag
	}
	buffer = binary.BigEndian.AppendUint16(buffer, leader)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(dataLength))
	buffer = append(buffer, byte(dataShards), byte(totalShards), byte(len(relays)/totalShards))
	for _, relay := range relays {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(relay))
	}
	return append(append(buffer, receiverGroups...), root[:]...)
}

// buildSigningMessage hashes more than 64 bytes, so it never collides with a tree node.
func buildSigningMessage(network *chain.Network, header []byte) []byte {
	return chain.BuildSigningMessage(chain.DomainBroadcast, chain.HashParts(chain.DomainBroadcast, network.ChainID[:], header))
}

func getBodySize(dataLength, dataShards int) int { return max(1, (dataLength+dataShards-1)/dataShards) }

func getBodyOffset(totalShards, relayCount int) int {
	const fixedFieldBytes = 23 + hashSize + len(chain.Signature{}) + 1
	return fixedFieldBytes + 2*relayCount + hashSize*getTreeDepth(totalShards)
}
