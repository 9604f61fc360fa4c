package expiry

import (
	"fmt"
	"sort"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/chunkstore"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// BuildRecord returns the stored form of the seal of commit. Each chunk is one transfer.SealPart,
// and the directory has the start keys of all parts but the first.
func BuildRecord(seal *transfer.Seal, commit *chain.Commit) *chunkstore.Record {
	record := &chunkstore.Record{
		Height: commit.Height, CommitHash: commit.ComputeHash(), Keys: seal.KeyRange, ChunkCount: seal.GetPartCount(), AppendChunk: seal.AppendPart,
	}
	for index := 1; index < record.ChunkCount; index++ {
		record.Directory = new(seal.GetPartStart(index)).Append(record.Directory)
	}
	return record
}

// readPart returns the part of a stored seal that covers key.
func readPart(record *chunkstore.Reader, key transfer.Key) (*transfer.SealPart, error) {
	index := sort.Search(len(record.Directory)/transfer.KeySize, func(index int) bool {
		return transfer.CompareKeys(key, transfer.ReadKey(codec.NewReader(record.Directory[index*transfer.KeySize:]))) < 0
	})
	encoded, err := record.ReadChunk(index)
	if err != nil {
		return nil, err
	}
	part, err := transfer.DecodeSealPart(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", chunkstore.ErrDamaged, err)
	} else if !part.Contains(key) {
		return nil, fmt.Errorf("%w: part %d of the seal at height %d does not cover transfer %s", chunkstore.ErrDamaged, index, record.Height, key.ID)
	}
	return part, nil
}
