package ledger

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// The progress file lets a restore continue after a restart. It names the snapshot that the restore files hold, and has its patches:
//
//	file  = u64 height | root | u8 has rolled forward | varint size | manifest | patch...
//	patch = varint chunk index | varint size | difference
//
// It is never synced and has no checksum, because a chunk counts only once it matches the manifest that the caller has proven.
const progressFileName = restoreFilePrefix + "progress"

// maxResumeIntervalCount is the distance from which a new download is cheaper than the blocks between two snapshots.
const maxResumeIntervalCount = 3

// restoreProgress is the content of the progress file.
type restoreProgress struct {
	manifest         *manifest
	patches          map[int][]byte
	hasRolledForward bool
}

// getMaxProgressSize returns an upper bound on the size of the progress file.
func (g *stagedState) getMaxProgressSize() int64 {
	recordChunkCount := g.manifest.countChunks(g.manifest.getRecordBytes())
	return int64(maxHeadSize + (len(g.manifest.chunkHashes)+len(g.manifest.replayHashes))*hashSize +
		min(recordChunkCount*g.store.limits.maxPatchSize, maxPatchBytes) + recordChunkCount*2*binary.MaxVarintLen32)
}

func appendPatch(encoded []byte, index int, difference []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(index)), uint64(len(difference))), difference...)
}

// decodeProgress returns nil unless encoded starts with a manifest. It ignores a torn last patch.
func (s *store) decodeProgress(encoded []byte) *restoreProgress {
	reader := codec.NewReader(encoded)
	height, root, hasRolledForward := chain.Height(reader.ReadUint64()), chain.ReadHash(reader), reader.ReadBool()
	m, err := s.decodeManifest(reader.ReadBytes(int(reader.ReadUvarint(maxManifestSize))), root, height)
	if err != nil {
		return nil
	}
	progress := &restoreProgress{manifest: m, patches: map[int][]byte{}, hasRolledForward: hasRolledForward}
	for reader.Err() == nil && reader.Len() > 0 {
		index := int(reader.ReadUvarint(uint64(m.getChunkCount() - 1)))
		if difference := reader.ReadBytes(int(reader.ReadUvarint(math.MaxInt32))); reader.Err() == nil {
			progress.patches[index] = difference
		}
	}
	return progress
}

// saveProgress replaces the progress file. No block may be missing, since the chunks are then still those of the earlier snapshot.
func (r *restorer) saveProgress() error {
	root, encodedManifest := r.manifest.computeRoot(), r.manifest.encodeManifest()
	encoded := append(binary.BigEndian.AppendUint64(nil, uint64(r.manifest.commit.Height)), root[:]...)
	encoded = append(binary.AppendUvarint(codec.AppendBool(encoded, r.hasRolledForward), uint64(len(encodedManifest))), encodedManifest...)
	for _, index := range slices.Sorted(maps.Keys(r.patches)) {
		encoded = appendPatch(encoded, index, r.patches[index])
	}
	if err := r.progressFile.Truncate(0); err != nil {
		return err
	}
	r.progressSize = 0
	return r.appendProgress(encoded)
}

func (r *restorer) appendProgress(encoded []byte) error {
	_, err := r.progressFile.WriteAt(encoded, r.progressSize)
	r.progressSize += int64(len(encoded))
	return err
}

// ReadResumableHeight implements application.Executor. BeginRestore reports a file that cannot be read.
func (l *Ledger) ReadResumableHeight() chain.Height {
	encoded, _ := storage.ReadFile(l.store.fileSystem, l.store.getPath(progressFileName))
	if saved := l.store.decodeProgress(encoded); saved != nil {
		return saved.manifest.commit.Height
	}
	return 0
}

// closeProgress discards the progress if blocks are missing, since the peers may have pruned them. A failure costs one more attempt.
func (r *restorer) closeProgress() {
	if r.progressFile == nil {
		return
	}
	if r.redo != nil {
		_ = r.progressFile.Truncate(0)
	}
	_ = r.progressFile.Close()
}

// resumeRestore makes m the staged state, with all that an earlier process has fetched of it or of a recent snapshot.
func (r *restorer) resumeRestore(m *manifest) error {
	encoded, err := storage.ReadFile(r.store.fileSystem, r.store.getPath(progressFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := r.store.openOrCreateFile(progressFileName)
	if err != nil {
		return err
	}
	r.progressFile = file
	saved := r.store.decodeProgress(encoded)
	if saved == nil || !r.canResumeFrom(saved.manifest.commit.Height, m.commit.Height) {
		saved = &restoreProgress{manifest: m}
	}
	r.hasRolledForward = saved.hasRolledForward
	if saved.manifest.commit.Height < m.commit.Height {
		if err := r.adoptSnapshot(saved.manifest, saved.patches); err != nil {
			return err
		}
		if err := r.changeSnapshot(m); err != nil || r.redo != nil {
			return err
		}
	}
	if err := errors.Join(r.adoptSnapshot(m, saved.patches), r.replaySet.setManifest(m)); err != nil {
		return err
	}
	return r.saveProgress()
}

func (r *restorer) canResumeFrom(savedHeight, height chain.Height) bool {
	return savedHeight > r.baseHeight && savedHeight <= height && height-savedHeight <= maxResumeIntervalCount*r.store.catalog.snapshotInterval
}

// adoptSnapshot makes m the staged state, with those staged chunks and patches that match it.
func (r *restorer) adoptSnapshot(m *manifest, patches map[int][]byte) error {
	if err := r.setManifest(m); err != nil {
		return err
	}
	if err := r.adoptStagedChunks(); err != nil {
		return err
	}
	for index, status := range r.statuses {
		difference, location := patches[index], m.locateChunk(index)
		if status != chunkMissing || difference == nil || location.isAddresses || len(difference) >= location.size || !r.isPatchSize(len(difference)) {
			continue
		}
		chunk, err := r.expandChunk(difference, location)
		if err != nil && !errors.Is(err, chain.ErrInvalid) {
			return err
		}
		if err == nil && r.matchesManifest(index, chunk) {
			r.statuses[index], r.patches[index] = chunkPatched, difference
		}
	}
	return nil
}
