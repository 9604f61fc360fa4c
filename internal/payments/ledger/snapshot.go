package ledger

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// getSnapshotDelay returns the number of blocks after which a snapshot's root enters the commits.
func (l *Ledger) getSnapshotDelay() chain.Height {
	return l.config.Network.Parameters.SnapshotInterval / 2
}

// getDueSnapshot returns the height of the snapshot whose root enters the commit at height.
func (l *Ledger) getDueSnapshot(height chain.Height) (snapshotHeight chain.Height, isDue bool) {
	delay := l.getSnapshotDelay()
	return height - delay, height > delay && l.store.catalog.isSnapshotHeight(height-delay)
}

// snapshotView is a snapshot that is stored, or hashed and being written.
type snapshotView struct {
	manifest  *manifest
	readChunk chunkFiller
}

func (l *Ledger) findSnapshot(height chain.Height, isPeerRead bool) (*snapshotView, error) {
	// A flush adds its state to the catalog before it clears unwrittenSnapshot.
	if unwritten := l.unwrittenSnapshot.Load(); unwritten != nil && unwritten.manifest.commit.Height == height {
		return unwritten, nil
	}
	state, err := l.store.catalog.findSnapshot(height, isPeerRead)
	if err != nil {
		return nil, err
	}
	return &snapshotView{state.manifest, state.layout.readChunk}, nil
}

// findSnapshotRoot returns the root of the snapshot at height, if it has been computed.
func (l *Ledger) findSnapshotRoot(height chain.Height) (chain.Hash, bool) {
	snapshot, err := l.findSnapshot(height, false)
	if err != nil {
		return chain.Hash{}, false
	}
	return hashManifest(snapshot.manifest.encodeManifest()), true
}

// waitForSnapshotRoot waits for the hashing of the snapshot at height, but not for its writes.
func (l *Ledger) waitForSnapshotRoot(height chain.Height) error {
	for _, f := range l.flushes {
		if f.getHeight() < height {
			f.pacer.markUrgent()
		} else if f.getHeight() == height {
			l.expediteFlush(f, f.hashed)
		}
	}
	if _, found := l.findSnapshotRoot(height); found {
		return nil
	}
	if err := l.waitForFlushes(height); err != nil {
		return err
	}
	return l.recordDamage(fmt.Errorf("%w: %s is missing", ErrCorrupt, formatHeightName(headFilePrefix, height)))
}

// ReadSnapshotManifest returns the manifest of the snapshot at height.
func (l *Ledger) ReadSnapshotManifest(height chain.Height) ([]byte, error) {
	snapshot, err := l.findSnapshot(height, true)
	if err != nil {
		return nil, err
	}
	return snapshot.manifest.encodeManifest(), nil
}

// ReadSnapshotChunk returns one chunk of the snapshot at height, for a restorer that has the state
// at baseHeight. If that is below height, it returns only the records that changed since, unless the
// whole chunk is shorter. An index out of range wraps application.ErrSnapshotUnavailable; a
// damaged chunk wraps ErrCorrupt.
func (l *Ledger) ReadSnapshotChunk(height chain.Height, index int, baseHeight chain.Height) ([]byte, error) {
	chunk, location, err := l.readStoredChunk(height, index)
	if err != nil || location.isAddresses {
		return chunk, err
	}
	if baseHeight < height {
		completeStamp := changeStamp(baseHeight / l.limits.stampBlocks)
		if difference := encodeDifference(chunk, completeStamp, l.limits.getStamp(height)); len(difference) < len(chunk) {
			l.spareChunk.Store(&chunk)
			return difference, nil
		}
	}
	clearStamps(chunk, location)
	return chunk, nil
}

func (l *Ledger) readStoredChunk(height chain.Height, index int) (chunk []byte, location chunkRange, _ error) {
	err := l.store.readCatalog(func() error {
		snapshot, err := l.findSnapshot(height, true)
		if err != nil {
			return err
		}
		if count := snapshot.manifest.getChunkCount(); index < 0 || index >= count {
			return fmt.Errorf("%w: chunk %d of %d at height %d", application.ErrSnapshotUnavailable, index, count, height)
		}
		if spare := l.spareChunk.Swap(nil); spare != nil {
			chunk = *spare
		}
		location = snapshot.manifest.locateChunk(index)
		chunk = slices.Grow(chunk[:0], location.size)[:location.size]
		return l.detectDamage(func() error { return snapshot.readChunk(chunk, location) })
	})
	if err != nil {
		return nil, location, err
	}
	return chunk, location, nil
}
