package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	manifestVersion = 1
	hashSize        = len(chain.Hash{})
	maxManifestSize = 1 << 20
)

// manifest describes the state at one height. Unlike a layout, it is the same on every node, and
// its hash is the snapshot root.
type manifest struct {
	// Only accountCount is encoded. The rest of the geometry is constant.
	geometry
	chainID                  chain.Hash
	commit                   chain.Commit
	checkpointAccountCount   AccountIndex
	checkpointSnapshotHeight chain.Height
	chunkHashes              []chain.Hash
}

func hashChunk(chunk []byte) chain.Hash { return blake3.Sum256(chunk) }

func hashManifest(encoded []byte) chain.Hash { return chain.HashParts(chain.DomainSnapshot, encoded) }

// encodeHeader encodes everything but the chunk hashes.
func (m *manifest) encodeHeader() []byte {
	encoded := m.commit.Append(append([]byte{manifestVersion}, m.chainID[:]...))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(m.accountCount))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(m.checkpointAccountCount))
	return binary.BigEndian.AppendUint64(encoded, uint64(m.checkpointSnapshotHeight))
}

func (m *manifest) encodeManifest() []byte { return appendHashes(m.encodeHeader(), m.chunkHashes) }

func appendHashes(encoded []byte, hashes []chain.Hash) []byte {
	encoded = slices.Grow(encoded, len(hashes)*hashSize)
	for _, hash := range hashes {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

func readHashes(reader *codec.Reader, count int) (hashes []chain.Hash) {
	for len(hashes) < count && reader.Err() == nil {
		hashes = append(hashes, chain.ReadHash(reader))
	}
	return hashes
}

// readManifestHeader reads the header of the manifest of the store's chain at height.
func (s *store) readManifestHeader(reader *codec.Reader, height chain.Height) *manifest {
	if version := reader.ReadUint8(); version != manifestVersion {
		reader.Failf("manifest has version %d, expected %d", version, manifestVersion)
	}
	m := &manifest{chainID: chain.ReadHash(reader), commit: chain.ReadCommit(reader)}
	m.geometry = s.limits.getGeometry(AccountIndex(reader.ReadUint32()))
	m.checkpointAccountCount = AccountIndex(reader.ReadUint32())
	m.checkpointSnapshotHeight = chain.Height(reader.ReadUint64())
	if m.chainID != s.chainID {
		reader.Failf("%w: %s, expected chain %s", errOtherChain, m.chainID, s.chainID)
	}
	if m.commit.Height != height {
		reader.Failf("manifest is for height %d, expected %d", m.commit.Height, height)
	}
	if m.accountCount == 0 || m.accountCount > s.limits.maxAccounts || m.checkpointAccountCount > m.accountCount {
		reader.Failf("manifest has %d accounts, and %d at the last checkpoint", m.accountCount, m.checkpointAccountCount)
	}
	return m
}

// decodeManifest decodes the manifest of the store's chain at height, whose hash must be root.
func (s *store) decodeManifest(encoded []byte, root chain.Hash, height chain.Height) (*manifest, error) {
	if len(encoded) > maxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes, expected at most %d", len(encoded), maxManifestSize)
	}
	if actual := hashManifest(encoded); actual != root {
		return nil, fmt.Errorf("manifest has root %s, expected %s", actual, root)
	}
	reader := codec.NewReader(encoded)
	m := s.readManifestHeader(reader, height)
	m.chunkHashes = readHashes(reader, m.getChunkCount())
	return m, reader.Finish()
}
