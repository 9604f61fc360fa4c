package ledger

import (
	"encoding/binary"
	"fmt"
	"os"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
)

const (
	manifestVersion    = 1
	hashSize           = len(chain.Hash{})
	manifestHeaderSize = 1 + hashSize + chain.CommitSize + 4 + 4 + 8
	// A state file ends with the manifest, its root and its 4-byte size.
	trailerSize     = hashSize + 4
	maxManifestSize = 1 << 20
)

// manifest describes the state at one height. Its chunks are those of the
// address file followed by those of the records.
type manifest struct {
	chainID                  chain.Hash
	commit                   chain.Commit
	accountCount             AccountIndex
	checkpointAccountCount   AccountIndex
	checkpointSnapshotHeight chain.Height
	chunkHashes              []chain.Hash

	// chunkSize is a constant of the format and is not encoded.
	chunkSize int
}

// chunkRange locates a chunk in the address file or in the state file.
type chunkRange struct {
	isAddresses  bool
	offset, size int
}

func hashChunk(chunk []byte) chain.Hash { return blake3.Sum256(chunk) }

func hashManifest(encoded []byte) chain.Hash { return chain.HashParts(chain.DomainSnapshot, encoded) }

func getStateFileName(height chain.Height) string { return formatFileName(stateFilePrefix, height) }

func formatFileName(prefix string, height chain.Height) string {
	return fmt.Sprintf("%s%020d", prefix, height)
}

func (m *manifest) getAddressBytes() int { return int(m.accountCount) * addressSize }

func (m *manifest) getRecordBytes() int { return int(m.accountCount) * recordSize }

func (m *manifest) getAddressChunkCount() int {
	return (m.getAddressBytes() + m.chunkSize - 1) / m.chunkSize
}

func (m *manifest) getChunkCount() int {
	return m.getAddressChunkCount() + (m.getRecordBytes()+m.chunkSize-1)/m.chunkSize
}

func (m *manifest) getStateFileSize() int64 {
	return int64(m.getRecordBytes() + manifestHeaderSize + m.getChunkCount()*hashSize + trailerSize)
}

func (m *manifest) locateChunk(index int) chunkRange {
	location, fileSize := chunkRange{isAddresses: true, offset: index * m.chunkSize}, m.getAddressBytes()
	if addressChunkCount := m.getAddressChunkCount(); index >= addressChunkCount {
		location, fileSize = chunkRange{offset: (index - addressChunkCount) * m.chunkSize}, m.getRecordBytes()
	}
	location.size = min(m.chunkSize, fileSize-location.offset)
	return location
}

// getFullAddressHashes returns the hashes of the full address chunks, which are the same in every later state.
func (m *manifest) getFullAddressHashes() []chain.Hash {
	return m.chunkHashes[:m.getAddressBytes()/m.chunkSize]
}

func (m *manifest) encodeManifest() []byte {
	encoded := make([]byte, 0, manifestHeaderSize+len(m.chunkHashes)*hashSize+trailerSize)
	encoded = m.commit.Append(append(append(encoded, manifestVersion), m.chainID[:]...))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(m.accountCount))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(m.checkpointAccountCount))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(m.checkpointSnapshotHeight))
	for _, hash := range m.chunkHashes {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

// decodeManifest decodes the manifest of the chain chainID at height, whose hash must be root.
func decodeManifest(encoded []byte, root, chainID chain.Hash, height chain.Height, chunkSize int) (*manifest, error) {
	if len(encoded) > maxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes, expected at most %d", len(encoded), maxManifestSize)
	}
	if actual := hashManifest(encoded); actual != root {
		return nil, fmt.Errorf("manifest has root %s, expected %s", actual, root)
	}
	reader := codec.NewReader(encoded)
	if version := reader.ReadUint8(); version != manifestVersion {
		reader.Failf("manifest has version %d, expected %d", version, manifestVersion)
	}
	m := &manifest{
		chainID: chain.ReadHash(reader), commit: chain.ReadCommit(reader), accountCount: AccountIndex(reader.ReadUint32()),
		checkpointAccountCount: AccountIndex(reader.ReadUint32()), checkpointSnapshotHeight: chain.Height(reader.ReadUint64()),
		chunkSize: chunkSize,
	}
	if m.chainID != chainID || m.commit.Height != height {
		reader.Failf("manifest is for chain %s at height %d, expected chain %s at height %d", m.chainID, m.commit.Height, chainID, height)
	}
	if m.accountCount == 0 || m.accountCount > genesis.MaxAccounts || m.checkpointAccountCount > m.accountCount {
		reader.Failf("manifest has %d accounts, and %d at the last checkpoint", m.accountCount, m.checkpointAccountCount)
	}
	for len(m.chunkHashes) < m.getChunkCount() && reader.Err() == nil {
		m.chunkHashes = append(m.chunkHashes, chain.ReadHash(reader))
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return m, nil
}

// finishStateFile writes the manifest after the records in stateFile and syncs it.
func finishStateFile(stateFile *file, m *manifest) error {
	encoded := m.encodeManifest()
	root, size := hashManifest(encoded), len(encoded)
	encoded = binary.BigEndian.AppendUint32(append(encoded, root[:]...), uint32(size))
	if err := stateFile.writeAt(encoded, int64(m.getRecordBytes())); err != nil {
		return err
	}
	if err := stateFile.truncateFile(m.getStateFileSize()); err != nil {
		return err
	}
	return stateFile.syncFile()
}

// readManifest reads the manifest of the state file at height.
func readManifest(directory *directory, chainID chain.Hash, height chain.Height, chunkSize int) (*manifest, error) {
	name := getStateFileName(height)
	information, err := os.Stat(directory.getPath(name))
	if err != nil {
		return nil, err
	}
	tailSize := min(information.Size(), int64(maxManifestSize+trailerSize))
	tail, err := directory.readRange(name, information.Size()-tailSize, int(tailSize))
	if err != nil {
		return nil, err
	}
	manifestEnd := max(0, len(tail)-trailerSize)
	trailer := codec.NewReader(tail[manifestEnd:])
	root, size := chain.ReadHash(trailer), int(trailer.ReadUint32())
	if trailer.Finish() != nil || size > manifestEnd {
		return nil, fmt.Errorf("%w: %s does not end with a manifest", ErrCorrupt, name)
	}
	m, err := decodeManifest(tail[manifestEnd-size:manifestEnd], root, chainID, height, chunkSize)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	}
	if information.Size() != m.getStateFileSize() {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", ErrCorrupt, name, information.Size(), m.getStateFileSize())
	}
	return m, nil
}
