package testkit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// A snapshot has at most maxChunkCount chunks of at least minChunkSize bytes.
	minChunkSize, maxChunkCount = 64, 32
	// servedSnapshotCount is the number of snapshots that an Application keeps. Like the
	// ledger, it keeps one more if that was read since its successor was taken, and the one that the last checkpoint names.
	servedSnapshotCount = 2
)

// snapshot is an encoded state. Its manifest is the concatenation of the chunk hashes.
type snapshot struct {
	height   chain.Height
	state    []byte
	chunks   [][]byte
	manifest []byte
	// isBeingRead is set by a read, and cleared when the next snapshot is taken.
	isBeingRead bool
}

func newSnapshot(height chain.Height, state []byte) *snapshot {
	result := &snapshot{height: height, state: state}
	for chunk := range slices.Chunk(state, max(minChunkSize, len(state)/maxChunkCount+1)) {
		digest := sha256.Sum256(chunk)
		result.chunks, result.manifest = append(result.chunks, chunk), append(result.manifest, digest[:]...)
	}
	return result
}

// takeSnapshot makes the current state durable, serves it and returns its root.
func (a *Application) takeSnapshot() (chain.Hash, error) {
	if a.durableHeight != a.commit.Height {
		if a.BeforeFlush != nil {
			if err := a.BeforeFlush(); err != nil {
				return chain.Hash{}, err
			}
		}
		state := appendEntries(a.commit.Append(nil), a.executed)
		a.snapshotMutex.Lock()
		first := max(0, len(a.snapshots)+1-servedSnapshotCount)
		if first > 0 && a.snapshots[first-1].isBeingRead {
			first--
		}
		older := slices.DeleteFunc(slices.Clone(a.snapshots[:first]), func(old *snapshot) bool { return old.height != a.checkpointSnapshotHeight })
		older = append(older, a.snapshots[first:]...)
		a.snapshotMutex.Unlock()
		if err := a.writeState(state, older...); err != nil {
			return chain.Hash{}, err
		}
		a.durableHeight = a.commit.Height
		a.snapshotMutex.Lock()
		a.snapshots = append(older, newSnapshot(a.commit.Height, state))
		for _, kept := range a.snapshots {
			kept.isBeingRead = false
		}
		a.snapshotMutex.Unlock()
	}
	return chain.HashParts(chain.DomainSnapshot, a.snapshots[len(a.snapshots)-1].manifest), nil
}

// encodeStateFile lets a restarted application serve the older snapshots, as the ledger does. Each is stored as its
// commit and its size, since its entries are a prefix of those of state.
func (a *Application) encodeStateFile(state []byte, older []*snapshot) []byte {
	encoded := codec.AppendCount(binary.AppendUvarint(nil, uint64(a.checkpointSnapshotHeight)), len(older))
	for _, old := range older {
		reader := codec.NewReader(old.state)
		commit := chain.ReadCommit(reader)
		encoded = binary.AppendUvarint(commit.Append(encoded), uint64(reader.Len()))
	}
	return append(encoded, state...)
}

func (a *Application) loadStateFile(encoded []byte) error {
	reader := codec.NewReader(encoded)
	a.checkpointSnapshotHeight = chain.Height(reader.ReadUvarint(math.MaxUint64))
	commits := make([]chain.Commit, reader.ReadCount(len(encoded), 1))
	sizes := make([]uint64, len(commits))
	for index := range commits {
		commits[index], sizes[index] = chain.ReadCommit(reader), reader.ReadUvarint(uint64(len(encoded)))
	}
	if err := a.loadState(reader.ReadBytes(reader.Len())); err != nil {
		return err
	}
	entries := appendEntries(nil, a.executed)
	for index, commit := range commits {
		a.snapshots = slices.Insert(a.snapshots, index, newSnapshot(commit.Height, append(commit.Append(nil), entries[:sizes[index]]...)))
	}
	return nil
}

func (a *Application) findSnapshot(height chain.Height) *snapshot {
	a.snapshotMutex.Lock()
	defer a.snapshotMutex.Unlock()
	for _, candidate := range a.snapshots {
		if candidate.height == height {
			candidate.isBeingRead = true
			return candidate
		}
	}
	return nil
}

// ReadSnapshotManifest implements application.Executor.
func (a *Application) ReadSnapshotManifest(height chain.Height) ([]byte, error) {
	if found := a.findSnapshot(height); found != nil {
		return found.manifest, nil
	}
	return nil, application.ErrSnapshotUnavailable
}

// ReadSnapshotChunk implements application.Executor.
func (a *Application) ReadSnapshotChunk(height chain.Height, index int, _ chain.Height) ([]byte, error) {
	if found := a.findSnapshot(height); found != nil && index >= 0 && index < len(found.chunks) {
		return found.chunks[index], nil
	}
	return nil, application.ErrSnapshotUnavailable
}

// BeginRestore implements application.Executor.
func (a *Application) BeginRestore(height chain.Height, root chain.Hash, manifest []byte) (application.Restorer, error) {
	if chain.HashParts(chain.DomainSnapshot, manifest) != root {
		return nil, fmt.Errorf("%w: manifest does not match the root of the snapshot at height %d", chain.ErrInvalid, height)
	}
	return &restorer{app: a, manifest: bytes.Clone(manifest), chunks: make([][]byte, len(manifest)/sha256.Size)}, nil
}

// ReadResumableHeight implements application.Executor. This application keeps no chunk across a restart.
func (a *Application) ReadResumableHeight() chain.Height { return 0 }

type restorer struct {
	app      *Application
	manifest []byte
	chunks   [][]byte
}

func (r *restorer) GetBaseHeight() chain.Height { return 0 }

func (r *restorer) ListMissingChunks() (indexes []int) {
	for index, chunk := range r.chunks {
		if chunk == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *restorer) WriteChunk(index int, chunk []byte) error {
	digest := sha256.Sum256(chunk)
	if index < 0 || index >= len(r.chunks) || !bytes.HasPrefix(r.manifest[index*sha256.Size:], digest[:]) {
		return fmt.Errorf("%w: chunk %d does not match the manifest", chain.ErrInvalid, index)
	}
	r.chunks[index] = bytes.Clone(chunk)
	return nil
}

func (r *restorer) Finish() error {
	if missing := r.ListMissingChunks(); len(missing) > 0 {
		return fmt.Errorf("snapshot chunks %v are missing", missing)
	}
	state := slices.Concat(r.chunks...)
	if err := r.app.writeState(state); err != nil {
		return err
	}
	return r.app.loadState(state)
}

func (r *restorer) Abort() { clear(r.chunks) }
