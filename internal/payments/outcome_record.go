package payments

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// An outcome record gives the result of one transfer without the decoding of its block:
//
//	directory = commit | the first fingerprintSize bytes of each id
//	chunk     = varint count | (id | outcome)... | the Merkle path of that subtree
const (
	fingerprintSize = 2
	// outcomesPerChunk is a power of two, so that each chunk is a subtree of the outcome tree.
	outcomesPerChunk = 64
	// minRecordedOutcomes is the size from which a block takes longer to decode than its record to read.
	minRecordedOutcomes = 128
)

func appendFingerprints(buffer []byte, ids []chain.Hash) []byte {
	for index := range ids {
		buffer = append(buffer, ids[index][:fingerprintSize]...)
	}
	return buffer
}

// findFingerprint returns the first index from firstIndex on at which fingerprints has that of id, or -1.
func findFingerprint(fingerprints []byte, id *chain.Hash, firstIndex int) int {
	for offset := firstIndex * fingerprintSize; offset < len(fingerprints); offset++ {
		distance := bytes.Index(fingerprints[offset:], id[:fingerprintSize])
		if distance < 0 {
			break
		}
		if offset += distance; offset%fingerprintSize == 0 {
			return offset / fingerprintSize
		}
	}
	return -1
}

func buildOutcomeRecord(block *orderedBlock, tree *transfer.Tree) *chunkstore.Record {
	commit := &block.header.Commit
	directory := appendFingerprints(commit.Append(make([]byte, 0, chain.MaxCommitSize+fingerprintSize*len(block.ids))), block.ids)
	return &chunkstore.Record{
		Height: commit.Height, CommitHash: commit.ComputeHash(), Directory: directory,
		ChunkCount: (len(block.ids) + outcomesPerChunk - 1) / outcomesPerChunk,
		AppendChunk: func(buffer []byte, chunkIndex int) []byte {
			first := chunkIndex * outcomesPerChunk
			end := min(first+outcomesPerChunk, len(block.ids))
			buffer = codec.AppendCount(buffer, end-first)
			for index := first; index < end; index++ {
				buffer = append(append(buffer, block.ids[index][:]...), byte(block.outcomes[index]))
			}
			return transfer.AppendPath(buffer, tree.GetSubtreePath(first, outcomesPerChunk))
		},
	}
}

// outcomeChunk is a subtree of an outcome tree.
type outcomeChunk struct {
	ids      []chain.Hash
	outcomes []transfer.Outcome
	path     []chain.Hash
}

func decodeOutcomeChunk(encoded []byte) (*outcomeChunk, error) {
	reader := codec.NewReader(encoded)
	count := reader.ReadCount(outcomesPerChunk, len(chain.Hash{})+1)
	chunk := &outcomeChunk{ids: make([]chain.Hash, count), outcomes: make([]transfer.Outcome, count)}
	for index := range count {
		chunk.ids[index], chunk.outcomes[index] = chain.ReadHash(reader), transfer.Outcome(reader.ReadUint8())
	}
	chunk.path = transfer.ReadPath(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: outcome chunk: %w", chunkstore.ErrDamaged, err)
	}
	return chunk, nil
}

// searchOutcomeRecord reports whether the stored block at height has a readable record, which has then completed searches.
func (s *Service) searchOutcomeRecord(height chain.Height, searches []*transferSearch) bool {
	if !s.store.HasBlock(height) {
		return false
	}
	// After an error the caller loads the block.
	isFound, _ := s.outcomeStore.ReadByHeight(height, func(record *chunkstore.Reader) error {
		reader := codec.NewReader(record.Directory)
		commit := new(chain.ReadCommit(reader))
		if reader.Err() != nil || reader.Len() != fingerprintSize*int(commit.OutcomeCount) {
			return fmt.Errorf("%w: the directory at height %d has %d bytes", chunkstore.ErrDamaged, height, len(record.Directory))
		}
		for _, search := range searches {
			if err := s.searchOutcomeChunks(record, commit, record.Directory[len(record.Directory)-reader.Len():], search); err != nil {
				return err
			}
		}
		return nil
	})
	return isFound
}

// searchOutcomeChunks reads each chunk that has the fingerprint of search.id, until one has the id.
func (s *Service) searchOutcomeChunks(record *chunkstore.Reader, commit *chain.Commit, fingerprints []byte, search *transferSearch) error {
	for index := 0; !search.isFound(); {
		if index = findFingerprint(fingerprints, &search.id, index); index < 0 {
			break
		}
		chunkIndex := index / outcomesPerChunk
		encoded, err := record.ReadChunk(chunkIndex)
		if err != nil {
			return err
		}
		chunk, err := decodeOutcomeChunk(encoded)
		if err != nil {
			return err
		}
		if position := slices.Index(chunk.ids, search.id); position >= 0 {
			search.result = buildFinalResult(commit, s.getFee(commit), uint32(chunkIndex*outcomesPerChunk+position), search.id, chunk.outcomes[position])
			if search.withInclusion {
				var subtree transfer.Tree
				subtree.Rebuild(chunk.ids, chunk.outcomes)
				search.result.Inclusion = api.Inclusion{Commit: commit, Path: append(subtree.GetPath(position), chunk.path...)}
			}
		}
		index = (chunkIndex + 1) * outcomesPerChunk
	}
	return nil
}
