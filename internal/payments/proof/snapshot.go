package proof

import (
	"encoding/binary"
	"fmt"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// A snapshot has the addresses in index order, and then the records, each part in chunks of snapshotChunkSize bytes.
// Package ledger writes that format, but a client must not link it.
const (
	manifestVersion   = 1
	snapshotChunkSize = 512 << 10
	addressSize       = len(chain.PublicKey{})
	recordSize        = 16
	chunkAddressCount = uint32(snapshotChunkSize / addressSize)
	chunkRecordCount  = uint32(snapshotChunkSize / recordSize)
)

// Snapshot is the verified manifest of a ledger snapshot.
type Snapshot struct {
	AccountCount uint32
	chunkHashes  []chain.Hash
}

// VerifyManifest decodes the manifest of the snapshot that a proved commit names.
func VerifyManifest(commit *chain.Commit, encoded []byte) (*Snapshot, error) {
	if chain.HashParts(chain.DomainSnapshot, encoded) != commit.SnapshotRoot {
		return nil, fmt.Errorf("%w: the manifest of the snapshot at height %d differs from the certified one", chain.ErrInvalid, commit.SnapshotHeight)
	}
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint8(); version != manifestVersion {
		reader.Failf("manifest has version %d, expected %d", version, manifestVersion)
	}
	_, _ = chain.ReadHash(reader), chain.ReadCommit(reader) // The chain id and the snapshot's own commit.
	snapshot := &Snapshot{AccountCount: reader.ReadUint32()}
	_, _ = reader.ReadUint32(), reader.ReadUint64() // The last checkpoint.
	chunkCount := snapshot.GetAddressChunkCount() + countChunks(snapshot.AccountCount, chunkRecordCount)
	for uint32(len(snapshot.chunkHashes)) < chunkCount && reader.Err() == nil {
		snapshot.chunkHashes = append(snapshot.chunkHashes, chain.ReadHash(reader))
	}
	return snapshot, reader.Finish()
}

func countChunks(itemCount, chunkItemCount uint32) uint32 {
	return uint32((uint64(itemCount) + uint64(chunkItemCount) - 1) / uint64(chunkItemCount))
}

// GetAddressChunkCount returns the number of chunks with addresses, which are the first ones.
func (s *Snapshot) GetAddressChunkCount() uint32 {
	return countChunks(s.AccountCount, chunkAddressCount)
}

// LocateChunks returns the indexes of the chunks with the address and the record of an account.
func (s *Snapshot) LocateChunks(accountIndex uint32) (addressChunk, recordChunk uint32) {
	return accountIndex / chunkAddressCount, s.GetAddressChunkCount() + accountIndex/chunkRecordCount
}

func (s *Snapshot) verifyChunk(chunkIndex uint32, chunk []byte) error {
	if chunkIndex >= uint32(len(s.chunkHashes)) || blake3.Sum256(chunk) != s.chunkHashes[chunkIndex] {
		return fmt.Errorf("%w: chunk %d of the snapshot differs from the certified one", chain.ErrInvalid, chunkIndex)
	}
	return nil
}

// FindAddress verifies the chunk at chunkIndex, which is below GetAddressChunkCount, and searches it for address.
func (s *Snapshot) FindAddress(chunkIndex uint32, chunk []byte, address chain.PublicKey) (accountIndex uint32, found bool, _ error) {
	if err := s.verifyChunk(chunkIndex, chunk); err != nil {
		return 0, false, err
	}
	for position := range len(chunk) / addressSize {
		if chain.PublicKey(chunk[position*addressSize:]) == address {
			return chunkIndex*chunkAddressCount + uint32(position), true, nil
		}
	}
	return 0, false, nil
}

// ReadRecord verifies the chunk with the record of an account, and decodes that record.
func (s *Snapshot) ReadRecord(accountIndex uint32, chunk []byte) (balance, nonce uint64, _ error) {
	_, chunkIndex := s.LocateChunks(accountIndex)
	if err := s.verifyChunk(chunkIndex, chunk); err != nil {
		return 0, 0, err
	}
	offset := int(accountIndex%chunkRecordCount) * recordSize
	if offset+recordSize > len(chunk) {
		return 0, 0, fmt.Errorf("%w: chunk %d of the snapshot has no record of account %d", chain.ErrInvalid, chunkIndex, accountIndex)
	}
	return binary.BigEndian.Uint64(chunk[offset:]), binary.BigEndian.Uint64(chunk[offset+8:]), nil
}
