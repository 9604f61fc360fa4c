package ledger

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// restorer writes a snapshot beside the current state:
//
//  1. Address chunks extend the address file in place. The account table is
//     append-only, so the local addresses are a prefix of the snapshot's and are not fetched again.
//  2. Record chunks go to a restore file.
//  3. Finish syncs both and renames the restore file to a state file.
//
// No progress is recorded: BeginRestore hashes what the two files already hold.
// rollforward.go changes a restore in progress to a later snapshot.
type restorer struct {
	ledger   *Ledger
	manifest *manifest
	// durable is the newest local state when the restore began.
	durable    *manifest
	files      stateFiles
	isMissing  []bool
	writeCount int
	isReleased bool
	// redo is nil unless blocks must be applied to the record chunks.
	redo *redoState
}

// restoreSyncInterval is the number of chunks between syncs, which bounds the dirty data.
const restoreSyncInterval = 16

var errRestorerReleased = errors.New("the restore was already finished or aborted")

// BeginRestore starts or resumes the replacement of the state by the snapshot
// at height, which must be above the last executed block.
func (l *Ledger) BeginRestore(height chain.Height, root chain.Hash, encodedManifest []byte) (application.Restorer, error) {
	if l.failure != nil {
		return nil, l.failure
	}
	m, err := decodeManifest(encodedManifest, root, l.config.Network.ChainID, height, l.limits.chunkSize)
	if err != nil {
		return nil, fmt.Errorf("%w snapshot: %w", chain.ErrInvalid, err)
	}
	r := &restorer{ledger: l, manifest: m, isMissing: make([]bool, len(m.chunkHashes))}
	if err := r.prepareLedger(); err != nil {
		return nil, err
	}
	r.durable = l.catalog.getNewest()
	if err := r.checkAddressPrefix(); err != nil {
		return nil, err
	}
	if err := r.reserveSpace(); err != nil {
		return nil, err
	}
	if r.files, err = openStateFiles(l.directory, formatFileName(restoreFilePrefix, height)); err != nil {
		return nil, err
	}
	if err := errors.Join(l.directory.syncEntries(), r.findMissingChunks(len(r.durable.getFullAddressHashes()), len(r.isMissing), true)); err != nil {
		r.Abort()
		return nil, err
	}
	return r, nil
}

// reserveSpace covers the restore file, the new addresses and a new index.
func (r *restorer) reserveSpace() error {
	m := r.manifest
	reservedBytes := m.getStateFileSize() + int64(m.getAddressBytes()-r.durable.getAddressBytes()+getSlotCount(m.accountCount)*slotSize)
	return r.ledger.catalog.setRestore(m.commit.Height, reservedBytes)
}

// prepareLedger checks that the snapshot is ahead of the ledger and finishes all flushes.
func (r *restorer) prepareLedger() error {
	l := r.ledger
	executedHeight := l.GetLastCommit().Height
	if height := r.manifest.commit.Height; height <= executedHeight {
		return fmt.Errorf("snapshot has height %d, expected a height above the executed height %d", height, executedHeight)
	}
	if l.failure == nil {
		l.failure = l.waitForFlushes(executedHeight)
	}
	return l.failure
}

func (r *restorer) checkAddressPrefix() error {
	fullHashes := r.durable.getFullAddressHashes()
	if r.manifest.accountCount < r.durable.accountCount || !slices.Equal(fullHashes, r.manifest.chunkHashes[:len(fullHashes)]) {
		return r.newPrefixError()
	}
	return nil
}

func (r *restorer) newPrefixError() error {
	return fmt.Errorf("%w: the %d local addresses are not a prefix of the %d addresses of the snapshot at height %d",
		ErrCorrupt, r.durable.accountCount, r.manifest.accountCount, r.manifest.commit.Height)
}

// findMissingChunks hashes the chunks from first up to end. If mustRewrite is set it writes the present
// ones again, because an earlier process may have stopped at a failed sync, which marks their pages clean.
func (r *restorer) findMissingChunks(first, end int, mustRewrite bool) error {
	buffer := make([]byte, r.manifest.chunkSize)
	for index := first; index < end; index++ {
		isPresent, err := r.isChunkPresent(index, buffer)
		if location := r.manifest.locateChunk(index); isPresent && mustRewrite {
			err = r.storeChunk(buffer[:location.size], location)
		}
		if err != nil {
			return err
		}
		r.isMissing[index] = !isPresent
	}
	return nil
}

func (r *restorer) isChunkPresent(index int, buffer []byte) (bool, error) {
	location := r.manifest.locateChunk(index)
	chunk := buffer[:location.size]
	_, err := r.files.selectFile(location).handle.ReadAt(chunk, int64(location.offset))
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil && hashChunk(chunk) == r.manifest.chunkHashes[index], err
}

func (r *restorer) ListMissingChunks() []int {
	var indexes []int
	for index, isMissing := range r.isMissing {
		if isMissing && (r.redo == nil || index < r.manifest.getAddressChunkCount()) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (r *restorer) WriteChunk(index int, chunk []byte) error {
	if r.isReleased {
		return errRestorerReleased
	}
	if index < 0 || index >= len(r.isMissing) {
		return fmt.Errorf("%w snapshot chunk: index is %d, expected 0 to %d", chain.ErrInvalid, index, len(r.isMissing)-1)
	}
	location := r.manifest.locateChunk(index)
	if len(chunk) != location.size || hashChunk(chunk) != r.manifest.chunkHashes[index] {
		return fmt.Errorf("%w snapshot chunk: the %d bytes at index %d do not match the manifest", chain.ErrInvalid, len(chunk), index)
	}
	if !r.isMissing[index] {
		return nil
	}
	if r.redo != nil && !location.isAddresses {
		return fmt.Errorf("record chunk %d was written while %d blocks are missing", index, r.redo.blockCount)
	}
	if err := r.storeChunk(chunk, location); err != nil {
		return err
	}
	if location.isAddresses && location.offset < r.durable.getAddressBytes() {
		if isPresent, err := r.isChunkPresent(index, make([]byte, len(chunk))); err != nil {
			return err
		} else if !isPresent {
			return r.newPrefixError()
		}
	}
	r.isMissing[index] = false
	return nil
}

func (r *restorer) storeChunk(chunk []byte, location chunkRange) error {
	if err := r.files.selectFile(location).writeAt(trimDurablePrefix(chunk, location, r.durable)); err != nil {
		return err
	}
	if r.writeCount++; r.writeCount%restoreSyncInterval == 0 {
		return errors.Join(r.files.addresses.syncFile(), r.files.records.syncFile())
	}
	return nil
}

func (r *restorer) Finish() error {
	if r.isReleased {
		return errRestorerReleased
	}
	if missing := r.ListMissingChunks(); len(missing) > 0 {
		return fmt.Errorf("%d snapshot chunks are missing, the first at index %d", len(missing), missing[0])
	}
	if r.redo != nil {
		return fmt.Errorf("%d blocks up to height %d are missing", r.redo.blockCount, r.redo.height)
	}
	defer r.Abort()
	if err := r.prepareLedger(); err != nil {
		return err
	}
	l := r.ledger
	if l.failure = r.files.addresses.syncFile(); l.failure != nil {
		return l.failure
	}
	// No flush is in progress, so this goroutine is the only one that replaces the base.
	base, err := l.publishBase(r.files.records, r.manifest, l.table.base)
	if l.failure = err; err == nil {
		l.resetState(base)
	}
	return err
}

// Abort keeps the chunks, so a later BeginRestore of the same snapshot resumes.
func (r *restorer) Abort() {
	if !r.isReleased {
		r.isReleased = true
		r.files.closeFiles()
		r.releaseRedo()
	}
}
