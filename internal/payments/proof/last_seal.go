package proof

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// An export seals every key that its chain has not sealed, and the successor's genesis has the root
// of that last seal. Its file is lastSealMagic, the exported chain's id, the start of the range, the counted fees,
// the counted blocks and the keys. A block is its commit, each id with its outcome, a flag, and if that is set the
// start and the counted keys of its own seal. Version 1 has no fees, blocks or counts.
const lastSealMagic, lastSealMagicVersion1 = "bulrush seal 2\n", "bulrush seal 1\n"

// LastSeal lists the transfers that an exported chain had ordered and not yet sealed. Its range ends at transfer.MaxKey.
type LastSeal struct {
	*transfer.Seal
	ChainID chain.Hash
	// Fees has the transfer fee of each epoch, up to that of the exported block. No commit states it, so the root covers it.
	Fees []uint64
	// Blocks end with the exported one. No node of the chain may be able to prove them.
	Blocks []SealedBlock

	positions map[chain.Hash]outcomePosition
}

type outcomePosition struct {
	block *SealedBlock
	index int
}

// SealedBlock has the ordered transfers of one of the last blocks of an export.
type SealedBlock struct {
	Commit   chain.Commit
	IDs      []chain.Hash
	Outcomes []transfer.Outcome
	// Segment is the content of the block's own seal. It is nil if there is none, or if the exporter lacked its keys.
	Segment *transfer.Segment
}

// MatchesSegment reports whether the seal root of b.Commit is that of segment.
func (b *SealedBlock) MatchesSegment(chainID chain.Hash, segment *transfer.Segment) bool {
	return transfer.BuildSeal(chainID, *segment).GetRoot() == b.Commit.SealRoot
}

// BuildLastSeal returns the seal of keys, which ascend from start.
func BuildLastSeal(chainID chain.Hash, start transfer.Key, keys []transfer.Key) *LastSeal {
	content := transfer.Segment{KeyRange: transfer.KeyRange{Start: start, End: transfer.MaxKey}, Keys: keys}
	return &LastSeal{Seal: transfer.BuildSeal(chainID, content), ChainID: chainID}
}

// GetRoot returns the root in the successor's genesis. It covers the range, the keys and the fees.
func (s *LastSeal) GetRoot() chain.Hash {
	keyRoot := s.Seal.GetRoot()
	if len(s.Fees) == 0 {
		return keyRoot
	}
	return chain.HashParts(chain.DomainLastSeal, keyRoot[:], s.appendFees(nil))
}

func (s *LastSeal) appendFees(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(s.Fees))
	for _, fee := range s.Fees {
		buffer = binary.BigEndian.AppendUint64(buffer, fee)
	}
	return buffer
}

// LookupTransfer reports whether the range of the seal or of one of its blocks has the transfer, and if so whether it was ordered.
func (s *LastSeal) LookupTransfer(expiresAt uint64, id chain.Hash) (isCovered, isOrdered bool) {
	key := transfer.Key{ExpiresAt: expiresAt, ID: id}
	for index := range s.Blocks {
		if segment := s.Blocks[index].Segment; segment != nil && segment.Contains(key) {
			return true, hasKey(segment.Keys, key)
		}
	}
	return s.Contains(key), hasKey(s.Keys, key)
}

func hasKey(ascendingKeys []transfer.Key, key transfer.Key) bool {
	_, found := slices.BinarySearchFunc(ascendingKeys, key, transfer.CompareKeys)
	return found
}

// FindOutcome returns the block that has the transfer with id and its index there, or nil. The first call indexes s.Blocks.
func (s *LastSeal) FindOutcome(id chain.Hash) (*SealedBlock, int) {
	if s.positions == nil {
		s.positions = map[chain.Hash]outcomePosition{}
		for blockIndex := range slices.Backward(s.Blocks) {
			for index, id := range slices.Backward(s.Blocks[blockIndex].IDs) {
				s.positions[id] = outcomePosition{&s.Blocks[blockIndex], index}
			}
		}
	}
	position := s.positions[id]
	return position.block, position.index
}

// WriteFile writes the contents of a seal file.
func (s *LastSeal) WriteFile(destination io.Writer) error {
	// A bufio.Writer keeps its first error for Flush.
	writer := bufio.NewWriter(destination)
	_, _ = writer.Write(codec.AppendCount(s.appendFees(s.Start.Append(append([]byte(lastSealMagic), s.ChainID[:]...))), len(s.Blocks)))
	for _, block := range s.Blocks {
		_, _ = writer.Write(block.Commit.Append(nil))
		for index, id := range block.IDs {
			_, _ = writer.Write(append(append(writer.AvailableBuffer(), id[:]...), byte(block.Outcomes[index])))
		}
		_, _ = writer.Write(codec.AppendBool(nil, block.Segment != nil))
		if segment := block.Segment; segment != nil {
			_, _ = writer.Write(codec.AppendCount(segment.Start.Append(nil), len(segment.Keys)))
			writeKeys(writer, segment.Keys)
		}
	}
	writeKeys(writer, s.Keys)
	return writer.Flush()
}

func writeKeys(writer *bufio.Writer, keys []transfer.Key) {
	for index := range keys {
		_, _ = writer.Write(keys[index].Append(writer.AvailableBuffer()))
	}
}

func readKeys(reader *codec.Reader, count int) []transfer.Key {
	keys := make([]transfer.Key, count)
	for index := range keys {
		keys[index] = transfer.ReadKey(reader)
	}
	return keys
}

// ReadLastSeal reads a seal file, and checks that it has the given root and that its blocks end with commitHash.
func ReadLastSeal(source io.Reader, root, commitHash chain.Hash) (*LastSeal, error) {
	magic := make([]byte, len(lastSealMagic))
	_, err := io.ReadFull(source, magic)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	} else if string(magic) != lastSealMagic && string(magic) != lastSealMagicVersion1 {
		return nil, fmt.Errorf("%w: the file is not the seal of an export", chain.ErrInvalid)
	}
	content, err := io.ReadAll(source)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(content)
	chainID, start := chain.ReadHash(reader), transfer.ReadKey(reader)
	var blocks []SealedBlock
	var fees []uint64
	if string(magic) == lastSealMagic {
		for range reader.ReadCount(len(content), 8) {
			fees = append(fees, reader.ReadUint64())
		}
		for count := reader.ReadCount(len(content), 1); count > 0 && reader.Err() == nil; count-- {
			blocks = append(blocks, readSealedBlock(reader))
		}
	}
	seal := BuildLastSeal(chainID, start, readKeys(reader, reader.Len()/transfer.KeySize))
	if seal.Fees, seal.Blocks = fees, blocks; reader.Finish() != nil || seal.GetRoot() != root || !seal.hasBlocksUpTo(commitHash) {
		return nil, fmt.Errorf("%w: the seal does not have the root %s and the last commit %s, so it is damaged or belongs to another export",
			chain.ErrInvalid, root, commitHash)
	}
	return seal, nil
}

func readSealedBlock(reader *codec.Reader) SealedBlock {
	block := SealedBlock{Commit: chain.ReadCommit(reader)}
	for count := block.Commit.OutcomeCount; count > 0 && reader.Err() == nil; count-- {
		block.IDs, block.Outcomes = append(block.IDs, chain.ReadHash(reader)), append(block.Outcomes, transfer.Outcome(reader.ReadUint8()))
	}
	if reader.ReadBool() {
		block.Segment = &transfer.Segment{KeyRange: transfer.KeyRange{Start: transfer.ReadKey(reader), End: transfer.GetSealEnd(&block.Commit)}}
		block.Segment.Keys = readKeys(reader, reader.ReadCount(reader.Len(), transfer.KeySize))
	}
	return block
}

// hasBlocksUpTo reports whether s.Blocks are a chain that ends with commitHash, and have the outcomes, seals and fees of their commits.
func (s *LastSeal) hasBlocksUpTo(commitHash chain.Hash) bool {
	var tree transfer.Tree
	for _, block := range slices.Backward(s.Blocks) {
		if tree.Rebuild(block.IDs, block.Outcomes); block.Commit.ComputeHash() != commitHash || tree.GetRoot() != block.Commit.OutcomeRoot {
			return false
		}
		if uint64(block.Commit.Epoch) >= uint64(len(s.Fees)) || (block.Segment != nil && !block.MatchesSegment(s.ChainID, block.Segment)) {
			return false
		}
		commitHash = block.Commit.Previous
	}
	return true
}
