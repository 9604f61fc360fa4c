package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"lukechampine.com/blake3"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
)

const (
	hashSize        = len(chain.Hash{})
	maxManifestSize = 1 << 20
)

// manifest describes the state at one height. Unlike a layout, it is the same on every node.
type manifest struct {
	// Only accountCount is encoded. The rest of the geometry, and genesisCount, are constant.
	geometry
	genesisCount             AccountIndex
	chainID                  chain.Hash
	commit                   chain.Commit
	checkpointAccountCount   AccountIndex
	checkpointSnapshotHeight chain.Height
	// chunkHashes covers the addresses and the records.
	chunkHashes []chain.Hash

	// The remaining fields are encoded only if commit.IsExtended. roots has no entries.
	roots      *recentChanges
	replaySize int
	// addressSetRoot and replayHashes, for the chunks of the replay set, are set only at a snapshot height.
	addressSetRoot chain.Hash
	replayHashes   []chain.Hash
}

// newManifest returns a manifest without the fields that follow commit.
func (s *store) newManifest(commit chain.Commit, accountCount AccountIndex) *manifest {
	return &manifest{geometry: s.limits.getGeometry(accountCount), genesisCount: s.genesisCount, chainID: s.chainID, commit: commit}
}

func hashChunk(chunk []byte) chain.Hash { return blake3.Sum256(chunk) }

func hashManifest(encoded []byte) chain.Hash { return chain.HashParts(chain.DomainSnapshot, encoded) }

func (m *manifest) getVersion() uint8 {
	if m.commit.IsExtended {
		return 2
	}
	return 1
}

// computeRoot returns the snapshot root.
func (m *manifest) computeRoot() chain.Hash {
	if !m.commit.IsExtended {
		return hashManifest(m.encodeManifest())
	}
	summary := m.computeSummary()
	return summary.ComputeHash()
}

func (m *manifest) computeSummary() accountproof.Summary {
	return accountproof.Summary{
		Height: m.commit.Height, Time: m.commit.Time, AccountCount: uint32(m.accountCount), GenesisCount: uint32(m.genesisCount),
		ChunkSize: uint32(m.chunkSize), ChunkRoot: accountproof.ComputeChunkRoot(m.chunkHashes), AddressSetRoot: m.addressSetRoot,
		ManifestHash: hashManifest(m.encodeHeader()),
	}
}

// locateReplayChunk returns the position of one chunk in the encoded replay set.
func (m *manifest) locateReplayChunk(index int) (offset, size int) {
	return index * m.chunkSize, min(m.chunkSize, m.replaySize-index*m.chunkSize)
}

// encodeHeader encodes everything but chunkHashes.
func (m *manifest) encodeHeader() []byte {
	encoded := m.commit.Append(append([]byte{m.getVersion()}, m.chainID[:]...))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(m.accountCount))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(m.checkpointAccountCount))
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(m.checkpointSnapshotHeight))
	if !m.commit.IsExtended {
		return encoded
	}
	encoded = append(m.roots.AppendRoots(encoded), m.addressSetRoot[:]...)
	return appendHashes(binary.AppendUvarint(encoded, uint64(m.replaySize)), m.replayHashes)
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
	version, chainID := reader.ReadUint8(), chain.ReadHash(reader)
	m := s.newManifest(chain.ReadCommit(reader), AccountIndex(reader.ReadUint32()))
	m.checkpointAccountCount = AccountIndex(reader.ReadUint32())
	m.checkpointSnapshotHeight = chain.Height(reader.ReadUint64())
	if version != m.getVersion() {
		reader.Failf("manifest has version %d, expected %d", version, m.getVersion())
	}
	if chainID != s.chainID {
		reader.Failf("%w: %s, expected chain %s", errOtherChain, chainID, s.chainID)
	}
	if m.commit.Height != height {
		reader.Failf("manifest is for height %d, expected %d", m.commit.Height, height)
	}
	if m.accountCount == 0 || m.accountCount > s.limits.maxAccounts || m.checkpointAccountCount > m.accountCount {
		reader.Failf("manifest has %d accounts, and %d at the last checkpoint", m.accountCount, m.checkpointAccountCount)
	}
	if m.commit.IsExtended {
		m.roots, m.addressSetRoot = accountproof.ReadRoots(reader), chain.ReadHash(reader)
		m.replaySize = int(reader.ReadUvarint(math.MaxInt / 2))
		if s.catalog.isSnapshotHeight(height) {
			m.replayHashes = readHashes(reader, m.countChunks(m.replaySize))
		}
	}
	return m
}

func (s *store) parseManifest(encoded []byte, height chain.Height) (*manifest, error) {
	if len(encoded) > maxManifestSize {
		return nil, fmt.Errorf("manifest has %d bytes, expected at most %d", len(encoded), maxManifestSize)
	}
	reader := codec.NewReader(encoded)
	m := s.readManifestHeader(reader, height)
	m.chunkHashes = readHashes(reader, m.getChunkCount())
	return m, reader.Finish()
}

// decodeManifest decodes the manifest of the store's chain at height, whose root must be root.
func (s *store) decodeManifest(encoded []byte, root chain.Hash, height chain.Height) (*manifest, error) {
	m, err := s.parseManifest(encoded, height)
	if err != nil {
		return nil, err
	}
	if actual := m.computeRoot(); actual != root {
		return nil, fmt.Errorf("manifest has root %s, expected %s", actual, root)
	}
	return m, nil
}
