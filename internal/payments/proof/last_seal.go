package proof

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// An export seals every key that its chain has not sealed, and the successor's genesis has the root
// of that last seal. Its file is lastSealMagic, the exported chain's id, the start of the range, the count of blocks,
// the blocks and the keys. A block is its commit, and each id with its outcome. Version 1 has no blocks and no count.
const lastSealMagic, lastSealMagicVersion1 = "bulrush seal 2\n", "bulrush seal 1\n"

// LastSeal lists the transfers that an exported chain had ordered and not yet sealed. Its range ends at transfer.MaxKey.
type LastSeal struct {
	*transfer.Seal
	ChainID chain.Hash
	// Blocks end with the exported one. No node of the chain may be able to prove them.
	Blocks []SealedBlock
}

// SealedBlock has the ordered transfers of one of the last blocks of an export.
type SealedBlock struct {
	Commit   chain.Commit
	IDs      []chain.Hash
	Outcomes []transfer.Outcome
}

// BuildLastSeal returns the seal of keys, which ascend from start.
func BuildLastSeal(chainID chain.Hash, start transfer.Key, keys []transfer.Key) *LastSeal {
	content := transfer.Segment{KeyRange: transfer.KeyRange{Start: start, End: transfer.MaxKey}, Keys: keys}
	return &LastSeal{Seal: transfer.BuildSeal(chainID, content), ChainID: chainID}
}

// LookupTransfer reports whether the seal's range has the transfer, and if so whether it was ordered.
func (s *LastSeal) LookupTransfer(expiresAt uint64, id chain.Hash) (isCovered, isOrdered bool) {
	key := transfer.Key{ExpiresAt: expiresAt, ID: id}
	return s.Contains(key), slices.Contains(s.Keys, key)
}

// FindOutcome returns the block that has the transfer with id and its index there, or nil.
func (s *LastSeal) FindOutcome(id chain.Hash) (*SealedBlock, int) {
	for blockIndex := range s.Blocks {
		if index := slices.Index(s.Blocks[blockIndex].IDs, id); index >= 0 {
			return &s.Blocks[blockIndex], index
		}
	}
	return nil, 0
}

// WriteFile writes the contents of a seal file.
func (s *LastSeal) WriteFile(destination io.Writer) error {
	// A bufio.Writer keeps its first error for Flush.
	writer := bufio.NewWriter(destination)
	_, _ = writer.Write(codec.AppendCount(s.Start.Append(append([]byte(lastSealMagic), s.ChainID[:]...)), len(s.Blocks)))
	for _, block := range s.Blocks {
		_, _ = writer.Write(block.Commit.Append(nil))
		for index, id := range block.IDs {
			_, _ = writer.Write(append(append(writer.AvailableBuffer(), id[:]...), byte(block.Outcomes[index])))
		}
	}
	for index := range s.Keys {
		_, _ = writer.Write(s.Keys[index].Append(writer.AvailableBuffer()))
	}
	return writer.Flush()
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
	if string(magic) == lastSealMagic {
		for count := reader.ReadCount(len(content), 1); count > 0 && reader.Err() == nil; count-- {
			blocks = append(blocks, readSealedBlock(reader))
		}
	}
	keys := make([]transfer.Key, reader.Len()/transfer.KeySize)
	for index := range keys {
		keys[index] = transfer.ReadKey(reader)
	}
	seal := BuildLastSeal(chainID, start, keys)
	if seal.Blocks = blocks; reader.Finish() != nil || seal.GetRoot() != root || !seal.hasBlocksUpTo(commitHash) {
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
	return block
}

// hasBlocksUpTo reports whether s.Blocks are a chain that ends with commitHash, and have the outcomes of their commits.
func (s *LastSeal) hasBlocksUpTo(commitHash chain.Hash) bool {
	var tree transfer.Tree
	for _, block := range slices.Backward(s.Blocks) {
		if tree.Rebuild(block.IDs, block.Outcomes); block.Commit.ComputeHash() != commitHash || tree.GetRoot() != block.Commit.OutcomeRoot {
			return false
		}
		commitHash = block.Commit.Previous
	}
	return true
}
