package ledger

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/payments/replay"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const replayRestoreFileName = restoreFilePrefix + "replay"

// stagedReplaySet assembles the replay set of a snapshot in a restore file.
//
// Its chunks do not outlast a change of snapshot. But the blocks of a roll-forward list the keys that they
// order, so once they span the expiry window, the set follows from them and no chunk is fetched.
type stagedReplaySet struct {
	store    *store
	file     storage.File
	manifest *manifest
	isStaged []bool
	// orderedKeys are those keys of the set that applied blocks have ordered.
	orderedKeys []transfer.Key
}

// setManifest makes m the staged state. It keeps the chunks of m that the file already has.
func (g *stagedReplaySet) setManifest(m *manifest) error {
	g.manifest, g.isStaged = m, make([]bool, len(m.replayHashes))
	g.orderedKeys = slices.DeleteFunc(g.orderedKeys, g.isSealed)
	if g.file == nil {
		file, err := g.store.openOrCreateFile(replayRestoreFileName)
		if err != nil {
			return err
		}
		g.file = file
	}
	return g.adoptChunks(g.file)
}

func (g *stagedReplaySet) isSealed(key transfer.Key) bool {
	return transfer.CompareKeys(key, transfer.GetSealEnd(&g.manifest.commit)) < 0
}

// adoptChunks stages the missing chunks that source has at their offsets.
func (g *stagedReplaySet) adoptChunks(source io.ReaderAt) error {
	buffer := make([]byte, min(g.manifest.chunkSize, g.manifest.replaySize))
	for _, index := range g.listMissingChunks() {
		offset, size := g.manifest.locateReplayChunk(index)
		size, err := source.ReadAt(buffer[:size], int64(offset))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if _, err := g.addChunk(index, buffer[:size]); err != nil {
			return err
		}
	}
	return nil
}

func (g *stagedReplaySet) listMissingChunks() (indexes []int) {
	for index, isStaged := range g.isStaged {
		if !isStaged {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// addChunk stages chunk if it matches the manifest.
func (g *stagedReplaySet) addChunk(index int, chunk []byte) (isMatch bool, _ error) {
	if hashChunk(chunk) != g.manifest.replayHashes[index] {
		return false, nil
	}
	offset, _ := g.manifest.locateReplayChunk(index)
	_, err := g.file.WriteAt(chunk, int64(offset))
	g.isStaged[index] = err == nil
	return true, err
}

// addOrderedKeys records the keys of a verified block that is not above the snapshot.
func (g *stagedReplaySet) addOrderedKeys(entries []Entry, outcomes []byte) {
	for index := range entries {
		entry := &entries[index]
		if key := entry.GetKey(entry.ID); outcomes[index] != Dropped && !entry.HasNonce() && !g.isSealed(key) {
			g.orderedKeys = append(g.orderedKeys, key)
		}
	}
}

// adoptOrderedKeys stages every chunk if the recorded keys are the whole set.
func (g *stagedReplaySet) adoptOrderedKeys() error {
	if encoded := replay.BuildSet(g.orderedKeys).Freeze(); int(encoded.GetSize()) == g.manifest.replaySize {
		return g.adoptChunks(encoded)
	}
	return nil
}

// writeAttachment copies the complete set to the file of a state.
func (g *stagedReplaySet) writeAttachment() (*dataFile, error) {
	size := g.manifest.replaySize
	f, hashes, err := g.store.writeAttachment(replayFilePrefix, io.NewSectionReader(g.file, 0, int64(size)), size, true, nil)
	if err == nil && !slices.Equal(hashes, g.manifest.replayHashes) {
		return nil, fmt.Errorf("%w: %s no longer matches the manifest", ErrCorrupt, replayRestoreFileName)
	}
	return f, err
}

func (g *stagedReplaySet) closeFile() {
	if g.file != nil {
		_ = g.file.Close() // No state refers to the file.
	}
	g.orderedKeys = nil
}
