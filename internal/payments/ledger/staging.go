package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/ledger/statefile"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// chunkStatus says where a staged state has a chunk.
type chunkStatus uint8

const (
	chunkMissing chunkStatus = iota
	// chunkLocal is a chunk that the newest local state has. By the argument of stampChanges, every
	// later local state below the staged height has it too.
	chunkLocal
	// chunkPatched is a chunk that the local state has after its patch is applied.
	chunkPatched
	// chunkStaged is a chunk in a restore file, or in the address table beyond the local accounts.
	chunkStaged
)

// stagedState assembles a later state from chunks, beside the stored states. After a restart,
// adoptStagedChunks hashes what the files already hold.
type stagedState struct {
	store    *store
	manifest *manifest
	statuses []chunkStatus
	patches  map[int][]byte
	// restoreFiles holds the open restore file of each shard. It has the format of a base.
	restoreFiles map[int]restoreFile

	chunkBuffer, localBuffer, storedBuffer []byte
}

type restoreFile struct {
	file storage.File
	// id is the id of the base that the file becomes.
	id uint64
}

func getRestoreFileName(shardIndex int) string {
	return fmt.Sprintf("%sshard-%d", restoreFilePrefix, shardIndex)
}

// newStagedState returns a state without a manifest. The caller must call closeFiles.
func (s *store) newStagedState() *stagedState {
	return &stagedState{
		store: s, restoreFiles: map[int]restoreFile{},
		chunkBuffer: make([]byte, s.limits.chunkSize), localBuffer: make([]byte, s.limits.chunkSize),
	}
}

// setManifest makes m the staged state, with every chunk local or missing.
func (g *stagedState) setManifest(m *manifest) error {
	s, local := g.store, g.store.getNewestLayout()
	g.manifest, g.statuses = m, make([]chunkStatus, m.getChunkCount())
	g.patches = map[int][]byte{}
	if m.accountCount < local.accountCount {
		return g.newPrefixError()
	}
	addressBytes := s.getAddressFormat().GetStoredSize(m.getAddressBytes() - local.getAddressBytes())
	s.restoreBytes.Store(s.getRewriteSize(m.accountCount) + int64(addressBytes) + 2*s.getAttachmentsSize(m.replaySize) + g.getMaxProgressSize())
	for index, expected := range m.chunkHashes {
		location := m.locateChunk(index)
		localIndex, found := local.findChunk(location)
		if !found {
			continue
		}
		hash := local.chunkHashes[localIndex]
		if hash == staleHash {
			chunk, err := g.readLocalChunk(location)
			if err != nil {
				return err
			}
			hash = hashChunk(chunk)
		}
		if hash == expected {
			g.statuses[index] = chunkLocal
		} else if location.isAddresses {
			return g.newPrefixError()
		}
	}
	return nil
}

func (g *stagedState) getStamp() changeStamp {
	return g.store.limits.getStamp(g.manifest.commit.Height)
}

func (g *stagedState) newPrefixError() error {
	return fmt.Errorf("%w: the local addresses are not a prefix of the %d addresses of the snapshot at height %d",
		ErrCorrupt, g.manifest.accountCount, g.manifest.commit.Height)
}

// fillFromLocal fills chunk with what the newest local state stores at location, followed by zeros.
func (g *stagedState) fillFromLocal(chunk []byte, location chunkRange) (localSize int, _ error) {
	err := g.store.readCatalog(func() error {
		local := g.store.getNewestLayout()
		localSize = local.getCoveredSize(location)
		return local.readChunk(chunk, location)
	})
	clear(chunk[localSize:])
	return localSize, err
}

// readLocalChunk is fillFromLocal without stamps, in g.chunkBuffer.
func (g *stagedState) readLocalChunk(location chunkRange) ([]byte, error) {
	chunk := g.chunkBuffer[:location.size]
	_, err := g.fillFromLocal(chunk, location)
	clearStamps(chunk, location)
	return chunk, err
}

// stagedRange is the position of a chunk in the address table or in a restore file.
type stagedRange struct {
	file   storage.File
	format statefile.ArrayFormat
	// offset counts content bytes only.
	offset int
}

func (g *stagedState) openRange(location chunkRange) (stagedRange, error) {
	if location.isAddresses {
		return stagedRange{g.store.addressFile, g.store.getAddressFormat(), location.offset}, nil
	}
	shardSize := recordSize << g.manifest.shardBits
	shardIndex := location.offset / shardSize
	opened, isOpen := g.restoreFiles[shardIndex]
	if !isOpen {
		file, err := g.store.openOrCreateFile(getRestoreFileName(shardIndex))
		if err != nil {
			return stagedRange{}, err
		}
		opened = restoreFile{file, g.store.fileSystem.GenerateSalt()}
		g.restoreFiles[shardIndex] = opened
	}
	return stagedRange{opened.file, getBaseFormat(opened.id), location.offset % shardSize}, nil
}

// readStagedChunk returns what the files hold at location, in g.chunkBuffer, or nil if they are too
// short. The content is not checked.
func (g *stagedState) readStagedChunk(location chunkRange) ([]byte, error) {
	source, err := g.openRange(location)
	if err != nil {
		return nil, err
	}
	storedSize := source.format.GetStoredSize(location.size)
	g.storedBuffer = slices.Grow(g.storedBuffer[:0], storedSize)[:storedSize]
	_, err = source.file.ReadAt(g.storedBuffer, int64(source.format.GetStoredSize(source.offset)))
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	chunk := g.chunkBuffer[:location.size]
	source.format.StripChecksums(chunk, g.storedBuffer)
	clearStamps(chunk, location)
	return chunk, err
}

// writeStagedChunk writes chunk without changing its status. It never overwrites a local address.
func (g *stagedState) writeStagedChunk(chunk []byte, location chunkRange) error {
	content := g.localBuffer[:len(chunk)]
	localSize, err := g.fillFromLocal(content, location)
	if err != nil {
		return err
	}
	destination, err := g.openRange(location)
	if err != nil {
		return err
	}
	if !location.isAddresses {
		stampChanges(content, chunk, g.getStamp())
	} else if bytes.HasPrefix(chunk, content[:localSize]) {
		content, destination.offset = chunk[localSize:], destination.offset+localSize
	} else {
		return g.newPrefixError()
	}
	g.storedBuffer = destination.format.AppendBlocks(g.storedBuffer[:0], content, destination.offset)
	_, err = destination.file.WriteAt(g.storedBuffer, int64(destination.format.GetStoredSize(destination.offset)))
	return err
}

func (g *stagedState) matchesManifest(index int, chunk []byte) bool {
	return len(chunk) == g.manifest.locateChunk(index).size && hashChunk(chunk) == g.manifest.chunkHashes[index]
}

// addChunk stages a missing chunk that matches the manifest.
func (g *stagedState) addChunk(index int, chunk []byte) error {
	if err := g.writeStagedChunk(chunk, g.manifest.locateChunk(index)); err != nil {
		return err
	}
	g.statuses[index] = chunkStaged
	return nil
}

// adoptStagedChunks adds the missing chunks that the files already hold. They are written again,
// because an earlier process may have stopped at a failed sync, which marks their pages clean.
func (g *stagedState) adoptStagedChunks() error {
	for index, status := range g.statuses {
		if status != chunkMissing {
			continue
		}
		chunk, err := g.readStagedChunk(g.manifest.locateChunk(index))
		if err == nil && g.matchesManifest(index, chunk) {
			err = g.addChunk(index, chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// publishState makes the staged state the newest one. No chunk may be missing, and no flush may be
// running. Shards without a staged chunk and the index of the local addresses keep their files.
func (g *stagedState) publishState(attached attachments) (*storedState, error) {
	s, local := g.store, g.store.getNewestLayout()
	next := local.deriveLayout(g.manifest.accountCount)
	next.chunkHashes = g.manifest.chunkHashes
	if err := errors.Join(s.addressFile.Sync(), s.attachAddresses(next)); err != nil {
		return nil, err
	}
	if err := s.extendIndex(next, local.accountCount, nil); err != nil {
		return nil, err
	}
	var stagedShards []int
	for shardIndex := range next.shards {
		if first, end := next.getShardChunks(shardIndex); slices.Contains(g.statuses[first:end], chunkStaged) {
			if err := g.completeRestoreFile(shardIndex); err != nil {
				return nil, err
			}
			stagedShards = append(stagedShards, shardIndex)
		} else if err := g.writePatches(local, next, shardIndex); err != nil {
			return nil, err
		}
	}
	// The renames come last, because a crash between one and the head loses that file's chunks.
	for _, shardIndex := range stagedShards {
		first, end := next.getShardRange(shardIndex)
		base := &dataFile{prefix: baseFilePrefix, id: g.restoreFiles[shardIndex].id, count: int(end - first)}
		if err := s.fileSystem.Rename(s.getPath(getRestoreFileName(shardIndex)), s.getPath(base.getName())); err != nil {
			return nil, err
		}
		if err := s.mapDataFile(base); err != nil {
			return nil, err
		}
		next.shards[shardIndex] = shard{base: base}
	}
	return s.publishState(g.manifest, next, attached)
}

// completeRestoreFile copies the local chunks of a shard to its restore file, and syncs it.
func (g *stagedState) completeRestoreFile(shardIndex int) error {
	first, end := g.manifest.getShardChunks(shardIndex)
	if err := errors.Join(g.stageChunks(first, end, chunkLocal), g.stageChunks(first, end, chunkPatched)); err != nil {
		return err
	}
	return g.restoreFiles[shardIndex].file.Sync()
}

// closeFiles ignores errors, because everything that must be durable has been synced.
func (g *stagedState) closeFiles() {
	for _, opened := range g.restoreFiles {
		_ = opened.file.Close()
	}
	clear(g.restoreFiles)
}
