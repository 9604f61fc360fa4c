package chain

import (
	"bytes"
	"encoding/binary"
	"math"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	// MaxBlockEvidence limits the evidence records in one block.
	MaxBlockEvidence = 4
	// MaxBlockChangesSize limits Block.Changes.
	MaxBlockChangesSize = 128 << 10
)

// A block's flags are one varint: these bits, with the layout above them.
const (
	flagLastOfEra          = 1 << 0
	flagActivatesNextRules = 1 << 1
	flagBitCount           = 2
	// flagLastOfEpoch is above the rules version.
	flagLastOfEpoch = 1 << 32
)

// revisionShift positions a block's revision, its rules version minus its layout, in the top byte of the encoded height.
// Clients refuse an unknown layout but ignore the revision, so a version that only concerns nodes needs no new client.
// Between nodes the layout is the rules version itself, so that an outdated node refuses the block.
const revisionShift = 56

// Standing is a validator's state in the leader schedule of one era.
type Standing struct {
	// Banned is set from the era after evidence was finalized, and at a vacant index.
	Banned bool
	// Strikes grows with each era in which the validator missed its turns.
	Strikes uint8
	// Suspension is the number of periods of era_rounds blocks for which the validator does not lead.
	Suspension uint8
}

// Block is a block header. The payload travels separately.
type Block struct {
	Era         Era
	EraID       Hash
	Height      Height
	Parent      Hash
	Round       Round
	Proposer    ValidatorIndex
	PayloadHash Hash
	PayloadSize uint32
	Evidence    []*Evidence
	// NextStandings has one entry per validator of the next era in the last block of an era and is empty otherwise.
	NextStandings []Standing
	// Rules is the rules version of the block's era.
	Rules RulesVersion
	// ActivatesNextRules is set in the last block of an era if the next era has version Rules+1.
	ActivatesNextRules bool
	// Complaints are in ascending order. Blocks have them from RulesVersion1 on.
	Complaints []Complaint

	// The following fields exist from RulesVersion2 on.

	// Time is at least that of the parent.
	Time Timestamp
	// LeaseRequests are in ascending order of validator.
	LeaseRequests []*LeaseRequest
	// NextLeases has one entry per validator in the last block of an era. It is empty otherwise, and after ReadBlockHeader.
	NextLeases []Lease
	// NextLeasesHash stands for NextLeases in the header, which keeps summit proofs small. Seal sets it.
	NextLeasesHash Hash
	// Changes are the encoded membership changes of the last block of an epoch. They are empty otherwise, and after ReadBlockHeader.
	Changes []byte
	// ChangesHash stands for Changes in the header. Seal sets it.
	ChangesHash Hash
	// NextEpochHash is that of the epoch which Changes begin, or zero.
	NextEpochHash Hash

	// ID is the hash of the header. Seal sets it.
	ID Hash
}

// HashPayload returns the value of Block.PayloadHash for payload.
func HashPayload(payload []byte) Hash { return blake3.Sum256(payload) }

// MatchesPayload reports whether payload is the one that the block commits to.
func (b *Block) MatchesPayload(payload []byte) bool {
	return len(payload) == int(b.PayloadSize) && HashPayload(payload) == b.PayloadHash
}

// IsLastOfEra reports whether the block ends its era.
func (b *Block) IsLastOfEra() bool { return len(b.NextStandings) != 0 }

// IsLastOfEpoch reports whether the block has membership changes, and so also ends its epoch.
func (b *Block) IsLastOfEpoch() bool { return b.NextEpochHash != Hash{} }

// GetNextRules returns the rules version of the blocks that extend b.
func (b *Block) GetNextRules() RulesVersion {
	if b.ActivatesNextRules {
		return b.Rules + 1
	}
	return b.Rules
}

func (b *Block) getHeaderLayout() RulesVersion { return min(b.Rules, latestHeaderLayout) }

func (b *Block) encodeFlags(layout RulesVersion) uint64 {
	flags := uint64(layout) << flagBitCount
	if b.IsLastOfEra() {
		flags |= flagLastOfEra
	}
	if b.ActivatesNextRules {
		flags |= flagActivatesNextRules
	}
	if b.IsLastOfEpoch() {
		flags |= flagLastOfEpoch
	}
	return flags
}

// Seal sets b.ID and returns b.
func (b *Block) Seal() *Block {
	if len(b.NextLeases) != 0 {
		b.NextLeasesHash = HashLeases(b.NextLeases)
	}
	if len(b.Changes) != 0 {
		b.ChangesHash = HashParts(DomainBlockChanges, b.Changes)
	}
	b.ID = HashParts(DomainBlock, b.AppendHeader(nil))
	return b
}

// EstimateMemory returns the approximate size of the decoded block in bytes.
func (b *Block) EstimateMemory() int { return 256 + b.EstimateListsSize() }

// EstimateListsSize returns the approximate size in bytes of the block's evidence, standings, lease requests, leases and changes, decoded or encoded.
func (b *Block) EstimateListsSize() int {
	return 1024*len(b.Evidence) + 3*len(b.NextStandings) + 136*len(b.LeaseRequests) + 48*len(b.NextLeases) + len(b.Changes)
}

func (b *Block) hasNextLeases() bool { return b.Rules >= RulesVersion2 && b.IsLastOfEra() }

// Append appends the canonical encoding: the header's fields, NextLeases and Changes.
func (b *Block) Append(buffer []byte) []byte {
	buffer = appendLeases(b.appendFields(buffer, b.Rules), b.NextLeases)
	if b.IsLastOfEpoch() {
		buffer = codec.AppendPrefixed(buffer, b.Changes)
	}
	return buffer
}

// AppendHeader appends the bytes that ID hashes.
func (b *Block) AppendHeader(buffer []byte) []byte {
	return b.appendFields(buffer, b.getHeaderLayout())
}

func (b *Block) appendFields(buffer []byte, layout RulesVersion) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(b.Era))
	buffer = append(buffer, b.EraID[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(b.Rules-layout)<<revisionShift|uint64(b.Height))
	buffer = append(buffer, b.Parent[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(b.Round))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(b.Proposer))
	buffer = append(buffer, b.PayloadHash[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, b.PayloadSize)
	buffer = codec.AppendCount(buffer, len(b.Evidence))
	for _, evidence := range b.Evidence {
		buffer = evidence.Append(buffer)
	}
	buffer = binary.AppendUvarint(buffer, b.encodeFlags(layout))
	if b.IsLastOfEpoch() {
		buffer = codec.AppendCount(append(append(buffer, b.NextEpochHash[:]...), b.ChangesHash[:]...), len(b.NextStandings))
	}
	for _, standing := range b.NextStandings {
		buffer = append(codec.AppendBool(buffer, standing.Banned), standing.Strikes, standing.Suspension)
	}
	if b.Rules >= RulesVersion1 {
		buffer = appendComplaints(buffer, b.Complaints)
	}
	if b.Rules >= RulesVersion2 {
		buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, uint64(b.Time)), len(b.LeaseRequests))
		for _, request := range b.LeaseRequests {
			buffer = request.Append(buffer)
		}
	}
	if b.hasNextLeases() {
		buffer = append(buffer, b.NextLeasesHash[:]...)
	}
	return buffer
}

// AppendSignatureChecks appends the checks of the block's evidence and lease requests.
func (b *Block) AppendSignatureChecks(checks []SignatureCheck, network *Network) []SignatureCheck {
	for _, evidence := range b.Evidence {
		checks = evidence.AppendSignatureChecks(checks, network)
	}
	for _, request := range b.LeaseRequests {
		checks = append(checks, request.GetSignatureCheck(network))
	}
	return checks
}

// ReadBlock reads and seals one block. It checks no signatures.
func ReadBlock(reader *codec.Reader, network *Network) *Block {
	block, layout := readBlockFields(reader, network, LatestRulesVersion)
	if layout != block.Rules {
		reader.Failf("block at height %d has the revision %d, expected 0", block.Height, block.Rules-layout)
	}
	if block.hasNextLeases() {
		block.NextLeases = readLeases(reader, len(block.NextStandings))
		if hash := HashLeases(block.NextLeases); hash != block.NextLeasesHash {
			reader.Failf("leases of block %d have the hash %s, expected %s", block.Height, hash, block.NextLeasesHash)
		}
	}
	if block.IsLastOfEpoch() {
		block.Changes = bytes.Clone(reader.ReadPrefixed(MaxBlockChangesSize))
		if hash := HashParts(DomainBlockChanges, block.Changes); hash != block.ChangesHash {
			reader.Failf("changes of block %d have the hash %s, expected %s", block.Height, hash, block.ChangesHash)
		}
	}
	return block
}

// ReadBlockHeader reads and seals the output of AppendHeader.
func ReadBlockHeader(reader *codec.Reader, network *Network) *Block {
	block, layout := readBlockFields(reader, network, latestHeaderLayout)
	if layout != block.getHeaderLayout() {
		reader.Failf("block at height %d has a revision of the layout %d, expected one of %d", block.Height, layout, latestHeaderLayout)
	}
	return block
}

// readBlockFields reads and seals the output of appendFields. It accepts the activation of
// a rules version that this build lacks, so that an outdated node can finish its last era.
func readBlockFields(reader *codec.Reader, network *Network, maxLayout RulesVersion) (block *Block, layout RulesVersion) {
	block = &Block{
		Era: Era(reader.ReadUint64()), EraID: ReadHash(reader), Height: Height(reader.ReadUint64()), Parent: ReadHash(reader),
		Round: Round(reader.ReadUint32()), Proposer: network.Validators.ReadIndex(reader),
		PayloadHash: ReadHash(reader), PayloadSize: reader.ReadUint32(),
	}
	network = network.FindByEra(block.Era)
	if block.PayloadSize > network.Parameters.MaxPayloadBytes {
		reader.Failf("block payload of %d bytes exceeds max_payload_bytes %d", block.PayloadSize, network.Parameters.MaxPayloadBytes)
	}
	for range reader.ReadCount(MaxBlockEvidence, MinEvidenceSize) {
		block.Evidence = append(block.Evidence, ReadEvidence(reader, network))
	}
	flags := reader.ReadUvarint(flagLastOfEpoch | math.MaxUint32)
	isLastOfEra, nextValidatorCount := flags&flagLastOfEra != 0, network.Validators.Len()
	layout = RulesVersion(uint32(flags) >> flagBitCount)
	block.Rules, block.Height = layout+RulesVersion(block.Height>>revisionShift), block.Height&(1<<revisionShift-1)
	block.ActivatesNextRules = flags&flagActivatesNextRules != 0
	if layout > maxLayout {
		reader.Failf("%w: block needs rules version %d, but this build implements up to %d", ErrLaterRules, block.Rules, LatestRulesVersion)
	}
	if block.ActivatesNextRules && !isLastOfEra {
		reader.Failf("block at height %d activates new rules but is not the last of its era", block.Height)
	}
	if flags&flagLastOfEpoch != 0 {
		block.NextEpochHash, block.ChangesHash, nextValidatorCount = ReadHash(reader), ReadHash(reader), reader.ReadCount(MaxValidators, 3)
		if !isLastOfEra || !block.IsLastOfEpoch() || block.Rules < RulesVersion2 || nextValidatorCount < network.Validators.Len() {
			reader.Failf("block at height %d cannot begin an epoch of %d validators", block.Height, nextValidatorCount)
		}
	}
	if isLastOfEra {
		block.NextStandings = make([]Standing, nextValidatorCount)
		for index := range block.NextStandings {
			block.NextStandings[index] = Standing{Banned: reader.ReadBool(), Strikes: reader.ReadUint8(), Suspension: reader.ReadUint8()}
		}
	}
	if block.Rules >= RulesVersion1 {
		block.Complaints = readComplaints(reader)
	}
	if block.Rules >= RulesVersion2 {
		block.Time, block.LeaseRequests = readTimestamp(reader), readLeaseRequests(reader, network)
	}
	if block.hasNextLeases() {
		block.NextLeasesHash = ReadHash(reader)
	}
	return block.Seal(), layout
}
