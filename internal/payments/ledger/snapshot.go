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

// stateView is a state that is stored, or a snapshot that is hashed and being written.
type stateView struct {
	manifest  *manifest
	readChunk chunkFiller
	replaySet *dataFile
}

func (l *Ledger) findState(height chain.Height) (*stateView, error) {
	// A flush adds its state to the catalog before it clears unwrittenSnapshot.
	if unwritten := l.unwrittenSnapshot.Load(); unwritten != nil && unwritten.manifest.commit.Height == height {
		return unwritten, nil
	}
	state, err := l.store.catalog.findState(height)
	if err != nil {
		return nil, err
	}
	return &stateView{state.manifest, state.layout.readChunk, state.attachments.replaySet}, nil
}

// readState calls read, which may use the files of the state at height.
func (l *Ledger) readState(height chain.Height, read func(state *stateView) error) error {
	return l.store.readCatalog(func() error {
		state, err := l.findState(height)
		if err != nil {
			return err
		}
		return l.detectDamage(func() error { return read(state) })
	})
}

// newChunkReader returns a filler for the state at height that holds no lock between its calls.
func (l *Ledger) newChunkReader(height chain.Height) chunkFiller {
	return func(chunk []byte, location chunkRange) error {
		return l.readState(height, func(state *stateView) error { return state.readChunk(chunk, location) })
	}
}

// findSnapshotRoot returns the root of the snapshot at height, if it has been computed.
func (l *Ledger) findSnapshotRoot(height chain.Height) (chain.Hash, bool) {
	snapshot, err := l.findState(height)
	if err != nil {
		return chain.Hash{}, false
	}
	return snapshot.manifest.computeRoot(), true
}

// waitForSnapshotRoot waits for the hashing of the snapshot at height, but not for the writes of its accounts.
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

// findServedManifest returns the manifest of the snapshot at height, which a peer requests.
func (l *Ledger) findServedManifest(height chain.Height) (*manifest, error) {
	if !l.store.catalog.isSnapshotHeight(height) {
		return nil, fmt.Errorf("%w: height %d", application.ErrSnapshotUnavailable, height)
	}
	l.store.catalog.recordPeerRead(height)
	snapshot, err := l.findState(height)
	if err != nil {
		return nil, err
	}
	return snapshot.manifest, nil
}

// ReadSnapshotManifest returns the manifest of the snapshot at height.
func (l *Ledger) ReadSnapshotManifest(height chain.Height) ([]byte, error) {
	m, err := l.findServedManifest(height)
	if err != nil {
		return nil, err
	}
	return m.encodeManifest(), nil
}

// ReadSnapshotChunk returns one chunk of the snapshot at height, for a restorer that has the state
// at baseHeight. If that is below height, it returns only the records that changed since, unless the
// whole chunk is shorter. An index out of range wraps application.ErrSnapshotUnavailable; a
// damaged chunk wraps ErrCorrupt.
func (l *Ledger) ReadSnapshotChunk(height chain.Height, index int, baseHeight chain.Height) ([]byte, error) {
	m, err := l.findServedManifest(height)
	if err != nil {
		return nil, err
	}
	if count := m.getChunkCount() + len(m.replayHashes); index < 0 || index >= count {
		return nil, fmt.Errorf("%w: chunk %d of %d at height %d", application.ErrSnapshotUnavailable, index, count, height)
	}
	if index >= m.getChunkCount() {
		return l.readReplayChunk(m, index-m.getChunkCount())
	}
	location := m.locateChunk(index)
	chunk := l.allocateChunk(location.size)
	if err := l.newChunkReader(height)(chunk, location); err != nil {
		return nil, err
	}
	if !location.isAddresses && baseHeight < height {
		completeStamp := changeStamp(baseHeight / l.limits.stampBlocks)
		if difference := encodeDifference(chunk, completeStamp, l.limits.getStamp(height)); len(difference) < len(chunk) {
			l.spareChunk.Store(&chunk)
			return difference, nil
		}
	}
	clearStamps(chunk, location)
	return chunk, nil
}

func (l *Ledger) readReplayChunk(m *manifest, index int) ([]byte, error) {
	offset, size := m.locateReplayChunk(index)
	chunk := l.allocateChunk(size)
	if err := l.readState(m.commit.Height, func(state *stateView) error { return state.replaySet.array.ReadRange(chunk, offset) }); err != nil {
		return nil, err
	}
	return chunk, nil
}

func (l *Ledger) allocateChunk(size int) (chunk []byte) {
	if spare := l.spareChunk.Swap(nil); spare != nil {
		chunk = *spare
	}
	return slices.Grow(chunk[:0], size)[:size]
}

// hashStaleChunks replaces each staleHash in hashes, which belong to the chunks of g.
// computeHash receives memory of the chunk's size.
func (g geometry) hashStaleChunks(hashes []chain.Hash, computeHash func(chunk []byte, location chunkRange) (chain.Hash, error)) (err error) {
	if !slices.Contains(hashes, staleHash) {
		return nil
	}
	buffer := g.newChunkBuffer()
	for index := range hashes {
		if hashes[index] != staleHash {
			continue
		}
		location := g.locateChunk(index)
		if hashes[index], err = computeHash(buffer[:location.size], location); err != nil {
			return err
		}
	}
	return nil
}

// readAndHash returns the hash of the chunk at location, which it reads into chunk.
func (fillChunk chunkFiller) readAndHash(chunk []byte, location chunkRange) (chain.Hash, error) {
	if err := fillChunk(chunk, location); err != nil {
		return chain.Hash{}, err
	}
	clearStamps(chunk, location)
	return hashChunk(chunk), nil
}

// addressSetCost is the pacer's cost of adding one byte of an address to an address set.
const addressSetCost = 8

// getAddressSetCost returns the pacer's cost of the address set of the snapshot m.
func (l *Ledger) getAddressSetCost(m *manifest) int {
	if _, found := l.findAddressSetRoot(m.accountCount); found {
		return 0
	}
	return l.addressSets.countMissing(m.accountCount) * addressSize * addressSetCost
}

func (l *Ledger) findAddressSetRoot(accountCount AccountIndex) (_ chain.Hash, found bool) {
	for _, state := range l.store.catalog.listStates() {
		if stored := state.manifest; stored.accountCount == accountCount && stored.addressSetRoot != (chain.Hash{}) {
			return stored.addressSetRoot, true
		}
	}
	return chain.Hash{}, false
}

// hashSnapshot completes the manifest of f, which is at a snapshot height. Before rules version 2 it only
// caches the address set, so that the activation does not stop all validators to compute it.
func (l *Ledger) hashSnapshot(f *flush, update *layoutUpdate) error {
	m := f.manifest
	err := m.hashStaleChunks(update.next.chunkHashes, func(chunk []byte, location chunkRange) (chain.Hash, error) {
		return l.store.leaves.hashChunk(update.view, chunk, location, f.pacer)
	})
	if err != nil {
		return err
	}
	var found bool
	if m.addressSetRoot, found = l.findAddressSetRoot(m.accountCount); found {
		return nil
	}
	set, err := l.addressSets.getSet(m.geometry, f.pacer.paceChunks(update.view.readChunk, addressSetCost))
	if err != nil {
		return err
	}
	if m.commit.IsExtended {
		m.addressSetRoot = set.ComputeRoot()
	}
	return l.saveAddressSet(m.accountCount)
}
