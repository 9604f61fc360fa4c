package accountproof

import (
	"encoding/binary"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	addressSize = len(chain.PublicKey{})
	hashSize    = len(chain.Hash{})
	indexSize   = 4
)

// Summary describes the accounts at one height. Their addresses, in index order, and then their records
// are each cut into chunks of ChunkSize bytes, a multiple of 32.
type Summary struct {
	Height chain.Height
	// Time is that of the block at Height, or 0 before rules version 2.
	Time         chain.Timestamp
	AccountCount uint32
	// GenesisCount is the number of accounts that the genesis lists, which are the first ones.
	GenesisCount uint32
	ChunkSize    uint32
	// ChunkRoot is the result of ComputeChunkRoot.
	ChunkRoot chain.Hash
	// AddressSetRoot is the result of AddressSet.ComputeRoot.
	AddressSetRoot chain.Hash
	// ManifestHash covers the rest of the state.
	ManifestHash chain.Hash
}

// ComputeChunkRoot returns the Merkle root of the BLAKE3 hashes of the chunks.
func ComputeChunkRoot(chunkHashes []chain.Hash) chain.Hash {
	return transfer.ReduceToRoot(slices.Clone(chunkHashes))
}

// ComputeHash returns the root of the state. For a snapshot it is chain.Commit.SnapshotRoot.
func (s *Summary) ComputeHash() chain.Hash {
	return chain.HashParts(summaryPrefix, s.appendSummary(nil))
}

func (s *Summary) appendSummary(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(s.Height)), uint64(s.Time))
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, s.AccountCount), s.GenesisCount)
	buffer = binary.BigEndian.AppendUint32(buffer, s.ChunkSize)
	return slices.Concat(buffer, s.ChunkRoot[:], s.AddressSetRoot[:], s.ManifestHash[:])
}

func readSummary(reader *codec.Reader) *Summary {
	return &Summary{
		Height: chain.Height(reader.ReadUint64()), Time: chain.Timestamp(reader.ReadUint64()),
		AccountCount: reader.ReadUint32(), GenesisCount: reader.ReadUint32(), ChunkSize: reader.ReadUint32(),
		ChunkRoot: chain.ReadHash(reader), AddressSetRoot: chain.ReadHash(reader), ManifestHash: chain.ReadHash(reader),
	}
}

// itemLocation is the position of an address or a record in the chunks.
type itemLocation struct {
	chunkIndex              uint32
	chunkSize, offset, size int
}

func (s *Summary) countChunks(itemSize int) uint32 {
	return uint32((uint64(s.AccountCount)*uint64(itemSize) + uint64(s.ChunkSize) - 1) / uint64(s.ChunkSize))
}

func (s *Summary) locateItem(firstChunk, accountIndex uint32, itemSize int) itemLocation {
	size, chunkSize := uint64(itemSize), uint64(s.ChunkSize)
	position := uint64(accountIndex) * size
	return itemLocation{
		chunkIndex: firstChunk + uint32(position/chunkSize), offset: int(position % chunkSize), size: itemSize,
		chunkSize: int(min(chunkSize, uint64(s.AccountCount)*size-position/chunkSize*chunkSize)),
	}
}

func (s *Summary) locateAddress(accountIndex uint32) itemLocation {
	return s.locateItem(0, accountIndex, addressSize)
}

func (s *Summary) locateRecord(accountIndex uint32) itemLocation {
	return s.locateItem(s.countChunks(addressSize), accountIndex, RecordSize)
}
