package ledger

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A flush makes the state at one height durable:
//
//  1. Execute freezes the active overlay and starts a new one. It does so before
//     the next block, when the block store already holds the block at that height.
//  2. A goroutine waits for the previous flush, appends the overlay's new
//     addresses to the address file and writes the merged records to a temporary file.
//  3. It calls Config.BeforeFlush, writes the manifest, and renames the file.
//  4. It replaces the base and the frozen overlay by the new base, under the table lock.
//
// Invariants:
//
//   - Bytes that a state file refers to are never overwritten, so a crash at any
//     point leaves the previous state intact.
//   - Flushes finish in order of height, so every snapshot at or below the durable height was written.
//   - Only the oldest unfinished flush replaces the base, so it may read the base without the lock.
type flush struct {
	overlay *overlay
	// manifest receives its chunk hashes from the flush.
	manifest *manifest
	// urgent is closed by markUrgent and ends the pacing.
	urgent     chan struct{}
	markUrgent func()
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// maxPendingFlushes bounds the frozen overlays. Execute waits rather than exceed it.
const maxPendingFlushes = 2

// getSnapshotDelay returns the number of blocks after which a snapshot's root enters the commits.
func (l *Ledger) getSnapshotDelay() chain.Height {
	return l.config.Network.Parameters.SnapshotInterval / 2
}

// scheduleFlushes runs before each block. It starts a flush when one is due and
// ends the pacing of those that execution would soon wait for.
func (l *Ledger) scheduleFlushes() error {
	for len(l.flushes) > 0 && isClosed(l.flushes[0].done) {
		if err := l.waitForFlushes(l.flushes[0].manifest.commit.Height); err != nil {
			return err
		}
	}
	l.tableLock.RLock()
	active, height := l.table.getActiveOverlay(), l.table.height
	l.tableLock.RUnlock()
	fillPercent := active.getFillPercent(&l.limits)
	for _, flush := range l.flushes {
		if fillPercent >= 75 || height >= flush.manifest.commit.Height+l.getSnapshotDelay()/2 {
			flush.markUrgent()
		}
	}
	if fillPercent >= 100 || l.catalog.isSnapshotHeight(height) {
		return l.startFlush()
	}
	return nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// startFlush starts to flush the state after the last executed block, unless that has been done.
func (l *Ledger) startFlush() error {
	commit, newest := l.GetLastCommit(), l.catalog.getNewest()
	var previous *flush
	if len(l.flushes) > 0 {
		previous = l.flushes[len(l.flushes)-1]
		newest = previous.manifest
	}
	if newest.commit.Height == commit.Height {
		return nil
	}
	if len(l.flushes) == maxPendingFlushes {
		if err := l.waitForFlushes(l.flushes[0].manifest.commit.Height); err != nil {
			return err
		}
	}
	f := &flush{urgent: make(chan struct{}), done: make(chan struct{})}
	f.markUrgent = sync.OnceFunc(func() { close(f.urgent) })
	l.tableLock.Lock()
	f.overlay = l.table.getActiveOverlay()
	f.manifest = &manifest{
		chainID: l.config.Network.ChainID, commit: commit, accountCount: l.table.accountCount, chunkSize: l.limits.chunkSize,
		checkpointAccountCount: l.table.checkpointAccountCount, checkpointSnapshotHeight: l.checkpointSnapshotHeight,
	}
	l.table.overlays = append(l.table.overlays, newOverlay(l.table.accountCount))
	l.tableLock.Unlock()
	l.flushes = append(l.flushes, f)
	go func() {
		defer close(f.done)
		if previous != nil {
			<-previous.done
			if f.err = previous.err; f.err != nil {
				return
			}
		}
		if err := l.runFlush(f); err != nil {
			f.err = fmt.Errorf("flush the ledger at height %d: %w", commit.Height, err)
		}
		f.overlay = nil
	}()
	return nil
}

// waitForFlushes finishes the flushes at or below height without pacing.
func (l *Ledger) waitForFlushes(height chain.Height) error {
	for len(l.flushes) > 0 && l.flushes[0].manifest.commit.Height <= height {
		oldest := l.flushes[0]
		if !isClosed(oldest.done) {
			start := time.Now()
			oldest.markUrgent()
			<-oldest.done
			l.flushWaitTime.Add(int64(time.Since(start)))
		}
		if oldest.err != nil {
			return oldest.err
		}
		l.flushes = slices.Delete(l.flushes, 0, 1)
	}
	return nil
}

// Flush makes the state after the last executed block durable and waits for it.
// The block store must hold that block. A node need not call Flush.
func (l *Ledger) Flush() error {
	if l.failure == nil {
		l.failure = l.startFlush()
	}
	if l.failure == nil {
		l.failure = l.waitForFlushes(l.GetLastCommit().Height)
	}
	return l.failure
}

// pauseFlush sleeps for duration unless f is urgent. It fails once the ledger is closing.
func (l *Ledger) pauseFlush(f *flush, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-f.urgent:
		runtime.Gosched()
	case <-l.flushContext.Done():
	}
	return l.flushContext.Err()
}

func (l *Ledger) runFlush(f *flush) error {
	if err := l.pauseFlush(f, rand.N(l.limits.maxFlushDelay+1)); err != nil {
		return err
	}
	l.tableLock.RLock()
	previous := l.table.base
	l.tableLock.RUnlock()
	files, err := openStateFiles(l.directory, flushFileName)
	if err != nil {
		return err
	}
	defer files.closeFiles()
	if err := l.writeChunks(f, previous, files); err != nil {
		return err
	}
	if l.config.BeforeFlush != nil {
		if err := l.config.BeforeFlush(); err != nil {
			return err
		}
	}
	base, err := l.publishBase(files.records, f.manifest, previous)
	if err != nil {
		return err
	}
	l.tableLock.Lock()
	l.table.base, l.table.overlays = base, slices.Delete(l.table.overlays, 0, 1)
	l.tableLock.Unlock()
	previous.releaseMappings(base)
	l.flushCount.Add(1)
	return nil
}

// writeChunks writes the chunks of previous merged with f.overlay, sets their
// hashes in f.manifest and syncs the address file.
func (l *Ledger) writeChunks(f *flush, previous *baseState, files stateFiles) error {
	m := f.manifest
	m.chunkHashes = append(make([]chain.Hash, 0, m.getChunkCount()), previous.manifest.getFullAddressHashes()...)
	buffer := make([]byte, l.limits.writeSize)
	for index := len(m.chunkHashes); index < m.getChunkCount(); index++ {
		location := m.locateChunk(index)
		bufferOffset := location.offset % len(buffer)
		chunk := buffer[bufferOffset:][:location.size]
		mergeChunk(chunk, location, previous, f.overlay)
		m.chunkHashes = append(m.chunkHashes, hashChunk(chunk))
		var content []byte
		var offset int64
		if location.isAddresses {
			content, offset = trimDurablePrefix(chunk, location, previous.manifest)
		} else if end := bufferOffset + location.size; end == len(buffer) || index == m.getChunkCount()-1 {
			content, offset = buffer[:end], int64(location.offset-bufferOffset)
		}
		if len(content) > 0 {
			// A sync per write bounds the dirty data that a write-ahead log's fsync on the same file system may wait for.
			destination := files.selectFile(location)
			if err := destination.writeAt(content, offset); err != nil {
				return err
			}
			if err := destination.syncFile(); err != nil {
				return err
			}
			l.flushedBytes.Add(int64(len(content)))
		}
		if err := l.pauseFlush(f, l.limits.chunkPause); err != nil {
			return err
		}
	}
	return nil
}

// trimDurablePrefix returns the part of chunk that must be written, and its
// offset. It omits the addresses that the state durable already refers to.
func trimDurablePrefix(chunk []byte, location chunkRange, durable *manifest) ([]byte, int64) {
	prefixSize := 0
	if location.isAddresses {
		prefixSize = min(len(chunk), max(0, durable.getAddressBytes()-location.offset))
	}
	return chunk[prefixSize:], int64(location.offset + prefixSize)
}

// mergeChunk fills chunk with the content of base at location, with overlay applied.
func mergeChunk(chunk []byte, location chunkRange, base *baseState, overlay *overlay) {
	if location.isAddresses {
		size := copy(chunk, base.addresses[min(location.offset, len(base.addresses)):])
		for ; size < len(chunk); size += addressSize {
			copy(chunk[size:], overlay.newAddresses[(location.offset+size-len(base.addresses))/addressSize][:])
		}
		return
	}
	// Every account beyond the base is in the overlay, so the whole chunk is overwritten.
	copy(chunk, base.records[min(location.offset, len(base.records)):])
	overlay.records.overwriteRecords(chunk, AccountIndex(location.offset/recordSize))
}
