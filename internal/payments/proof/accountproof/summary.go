package accountproof

import (
	"bytes"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3/bao"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

const (
	addressSize = len(chain.PublicKey{})
	hashSize    = len(chain.Hash{})
	indexSize   = 4
	// maxSliceSize bounds a Bao slice: the length of the chunk, the parent nodes and one leaf of 1 KiB.
	maxSliceSize = 8 + transfer.MaxPathLength*2*hashSize + 1024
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
	chunkSize, offset, size uint64
}

func (s *Summary) countChunks(itemSize int) uint32 {
	return uint32((uint64(s.AccountCount)*uint64(itemSize) + uint64(s.ChunkSize) - 1) / uint64(s.ChunkSize))
}

func (s *Summary) locateItem(firstChunk, accountIndex uint32, itemSize int) itemLocation {
	size, chunkSize := uint64(itemSize), uint64(s.ChunkSize)
	position := uint64(accountIndex) * size
	return itemLocation{
		chunkIndex: firstChunk + uint32(position/chunkSize), offset: position % chunkSize, size: size,
		chunkSize: min(chunkSize, uint64(s.AccountCount)*size-position/chunkSize*chunkSize),
	}
}

func (s *Summary) locateAddress(accountIndex uint32) itemLocation {
	return s.locateItem(0, accountIndex, addressSize)
}

func (s *Summary) locateRecord(accountIndex uint32) itemLocation {
	return s.locateItem(s.countChunks(addressSize), accountIndex, RecordSize)
}

// proveItem appends the hash of the chunk at location, its path and a Bao slice. BLAKE3 is a Merkle tree
// with leaves of 1 KiB, and a slice is one leaf with the nodes above it.
func (w *proofWriter) proveItem(state *State, location itemLocation) {
	chunk, err := state.Source.ReadChunk(int(location.chunkIndex))
	if err != nil {
		w.recordError(err)
		return
	}
	tree, chunkHash := bao.EncodeBuf(chunk, 0, false)
	var slice bytes.Buffer
	w.recordError(bao.ExtractSlice(&slice, bytes.NewReader(tree), nil, 0, location.offset, location.size))
	w.encoded = append(w.encoded, chunkHash[:]...)
	w.appendPath(transfer.BuildTree(state.ChunkHashes).GetPath(int(location.chunkIndex)))
	w.encoded = codec.AppendPrefixed(w.encoded, slice.Bytes())
}

// verifyItem reads what proveItem appended, and returns the item or nil.
func (r proofReader) verifyItem(s *Summary, location itemLocation) []byte {
	chunkHash, chunkCount := chain.ReadHash(r.Reader), s.countChunks(addressSize)+s.countChunks(RecordSize)
	if !transfer.VerifyPath(s.ChunkRoot, chunkHash, location.chunkIndex, chunkCount, r.readPath()) {
		r.Failf("the hash of chunk %d is not that of the state at height %d", location.chunkIndex, s.Height)
		return nil
	}
	// A slice authenticates the length that it states only if it has the last leaf.
	if slice := r.ReadPrefixed(maxSliceSize); len(slice) >= 8 && binary.LittleEndian.Uint64(slice) == location.chunkSize {
		if item, isValid := bao.VerifySlice(slice, 0, location.offset, location.size, chunkHash); isValid {
			return item
		}
	}
	r.Failf("the bytes at offset %d do not match the hash of chunk %d", location.offset, location.chunkIndex)
	return nil
}
