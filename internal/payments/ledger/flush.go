package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// A flush makes the state at one height durable:
//
//  1. Execute freezes the active overlay and starts a new one. It does so before
//     the next block, when the block store already holds the block at that height.
//  2. A goroutine waits for the previous flush. It writes the replay set first, because the frozen
//     set holds the memory of every id that expires meanwhile. At a snapshot height, it then hashes
//     the chunks that changed since the last snapshot. From then on the snapshot has a root and is served.
//  3. It writes the overlay's addresses and records and the recent changes, calls Config.BeforeFlush
//     and writes the head.
//  4. It replaces the table's layout and the frozen overlay by the new layout, and then removes
//     the obsolete files.
//
// Invariants:
//
//   - Flushes finish in order of height, so every snapshot at or below the durable height was written.
//   - Only the oldest unfinished flush removes files, so it may read the newest state without a lock.
type flush struct {
	overlay *overlay
	// recent is nil before rules version 2.
	recent    *recentChanges
	replaySet frozenReplaySet
	// manifest receives its hashes from the flush.
	manifest *manifest
	pacer    *pacer
	// blockCount is the number of blocks over which the work is spread.
	blockCount int
	// hashed is closed once the snapshot can be found, which happens only at a snapshot height.
	hashed chan struct{}
	// done is closed once err is set.
	done chan struct{}
	err  error
}

const (
	// maxPendingFlushes bounds the frozen overlays. Execute waits rather than exceed it.
	maxPendingFlushes = 2
	// urgentFillPercent is the fill of the active overlay by which earlier flushes should be complete. Until then a
	// start replays both overlays, and a read searches both.
	urgentFillPercent = 35
	// urgentSnapshotFillPercent applies to the flush of a snapshot, which has more work.
	urgentSnapshotFillPercent = 75
)

func (f *flush) getHeight() chain.Height { return f.manifest.commit.Height }

// scheduleFlushes runs before each block. It paces the flushes and starts one when it is due.
func (l *Ledger) scheduleFlushes() error {
	for len(l.flushes) > 0 && isClosed(l.flushes[0].done) {
		if err := l.waitForFlushes(l.flushes[0].getHeight()); err != nil {
			return err
		}
	}
	l.tableLock.RLock()
	active, height, earlyFillPercent := l.table.getActiveOverlay(), l.table.height, l.table.getEarlyFillPercent(&l.limits)
	l.tableLock.RUnlock()
	fillPercent := active.getFillPercent(&l.limits)
	progress := 0
	for _, f := range slices.Backward(l.flushes) {
		fillProgress := fullProgress * max(fillPercent, earlyFillPercent) / urgentFillPercent
		if l.store.catalog.isSnapshotHeight(f.getHeight()) {
			fillProgress = fullProgress * fillPercent / urgentSnapshotFillPercent
		}
		progress = max(progress, fillProgress, fullProgress*int(height-f.getHeight())/f.blockCount)
		f.pacer.raiseProgress(progress)
		// An earlier flush must leave most of the time of a later one to it.
		progress *= 4
	}
	if fillPercent >= 100 || (earlyFillPercent >= 100 && len(l.flushes) == 0) || l.store.catalog.isSnapshotHeight(height) {
		return l.startFlush()
	}
	return nil
}

// startFlush starts to flush the state after the last executed block, unless that has been done.
func (l *Ledger) startFlush() error {
	commit, newestHeight := l.GetLastCommit(), l.store.catalog.getNewest().getHeight()
	var previous *flush
	if len(l.flushes) > 0 {
		previous = l.flushes[len(l.flushes)-1]
		newestHeight = previous.getHeight()
	}
	if newestHeight == commit.Height {
		return nil
	}
	if len(l.flushes) == maxPendingFlushes {
		if err := l.waitForFlushes(l.flushes[0].getHeight()); err != nil {
			return err
		}
	}
	f := l.freezeOverlay(commit)
	l.flushes = append(l.flushes, f)
	go func() {
		defer close(f.done)
		if previous != nil {
			<-previous.done
			f.err = previous.err
		}
		if f.err != nil {
			return
		}
		if err := l.detectDamage(func() error { return l.runFlush(f) }); err != nil {
			f.err = fmt.Errorf("flush the ledger at height %d: %w", commit.Height, err)
		}
		f.overlay, f.recent, f.replaySet = nil, nil, frozenReplaySet{}
	}()
	if l.config.IsSynchronous {
		return l.waitForFlushes(commit.Height)
	}
	return nil
}

func (l *Ledger) freezeOverlay(commit chain.Commit) *flush {
	f := &flush{
		pacer:  newPacer(l.flushContext, l.limits.maxFlushJitter),
		hashed: make(chan struct{}), done: make(chan struct{}),
		// Nodes that share a disk end their flushes at different blocks, before the root is due.
		blockCount: 1 + int(l.getSnapshotDelay())*(60+rand.IntN(30))/100,
	}
	l.tableLock.Lock()
	defer l.tableLock.Unlock()
	f.overlay, f.recent = l.table.getActiveOverlay(), l.table.recent
	f.replaySet = l.table.freezeReplaySet(l.store.catalog.isSnapshotHeight(commit.Height))
	m := l.store.newManifest(commit, l.table.accountCount)
	m.checkpointAccountCount, m.checkpointSnapshotHeight = l.table.checkpointAccountCount, l.checkpointSnapshotHeight
	if commit.IsExtended {
		m.roots, m.replaySize = f.recent.OmitEntries(), l.table.replaySet.GetSize()
	}
	f.manifest = m
	l.table.overlays = append(l.table.overlays, newOverlay(l.table.accountCount))
	l.table.getActiveOverlay().records.expectCounts(&f.overlay.records)
	return f
}

// expediteFlush ends the pacing of f and waits until signal is closed or f has ended.
func (l *Ledger) expediteFlush(f *flush, signal <-chan struct{}) {
	if isClosed(signal) {
		return
	}
	start := time.Now()
	f.pacer.markUrgent()
	select {
	case <-signal:
	case <-f.done:
	}
	l.flushWaitTime.Add(int64(time.Since(start)))
}

// waitForFlushes finishes the flushes at or below height without pacing.
func (l *Ledger) waitForFlushes(height chain.Height) error {
	for len(l.flushes) > 0 && l.flushes[0].getHeight() <= height {
		oldest := l.flushes[0]
		l.expediteFlush(oldest, oldest.done)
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

func (l *Ledger) runFlush(f *flush) error {
	update := l.store.planLayoutUpdate(f.overlay, f.getHeight())
	f.pacer.totalCost = update.cost + getLevelBytes(f.recent) + int(f.replaySet.content.GetSize())
	f.manifest.chunkHashes = update.next.chunkHashes
	isSnapshot := l.store.catalog.isSnapshotHeight(f.getHeight())
	if isSnapshot {
		f.pacer.totalCost += l.getAddressSetCost(f.manifest)
	}
	attached, replayHashes, err := l.store.writeReplaySet(f.replaySet, isSnapshot, f.pacer)
	if err != nil {
		return err
	}
	f.replaySet, f.manifest.replayHashes = frozenReplaySet{}, replayHashes
	if isSnapshot {
		if err := l.hashSnapshot(f, update); err != nil {
			return err
		}
		l.unwrittenSnapshot.Store(&stateView{f.manifest, update.view.readChunk, attached.replaySet})
		close(f.hashed)
	}
	if err := update.writeDataFiles(f.pacer); err != nil {
		return err
	}
	if err := l.store.writeLevels(&attached, f.recent, f.pacer); err != nil {
		return err
	}
	if l.config.BeforeFlush != nil {
		if err := l.config.BeforeFlush(); err != nil {
			return err
		}
	}
	if _, err := l.store.publishState(f.manifest, update.next, attached); err != nil {
		return err
	}
	l.unwrittenSnapshot.Store(nil)
	l.tableLock.Lock()
	l.table.layout, l.table.overlays = update.next, slices.Delete(l.table.overlays, 0, 1)
	l.tableLock.Unlock()
	l.flushCount.Add(1)
	go l.store.buildIndexFilters(l.flushContext, update.next.indexRuns)
	l.addressSets.removeUnused(l.store.catalog.listStates())
	return l.store.removeObsoleteStates()
}
