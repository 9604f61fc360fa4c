package ledger

import (
	"fmt"
	"slices"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// maxHeadSize covers a head, and the version and checksum of its layout.
const maxHeadSize = 512

// catalog lists the stored states and decides which are obsolete. It keeps:
//
//   - the newest state, which a restart loads;
//   - the two newest snapshots, one of which is the committed one;
//   - the snapshot before those, if a peer read it since the previous snapshot was written;
//   - the snapshot that the last checkpoint names.
type catalog struct {
	snapshotInterval chain.Height

	lock sync.Mutex
	// states is ordered by height.
	states []*catalogEntry
	// fileBytes is the size of the files of states, without the address table.
	fileBytes int64
}

type catalogEntry struct {
	*storedState
	// lastReadHeight is the height of the newest state when a peer last read this one.
	lastReadHeight chain.Height
}

func (c *catalog) isSnapshotHeight(height chain.Height) bool {
	return height != 0 && height%c.snapshotInterval == 0
}

// getNewest returns the newest state, or nil before the genesis state exists.
func (c *catalog) getNewest() *storedState {
	c.lock.Lock()
	defer c.lock.Unlock()
	if len(c.states) == 0 {
		return nil
	}
	return c.states[len(c.states)-1].storedState
}

func (c *catalog) addState(newest *storedState) {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.states = append(c.states, &catalogEntry{storedState: newest})
	c.updateFileBytes()
}

// removeObsolete removes and returns the states that are no longer kept.
func (c *catalog) removeObsolete() (obsolete []*storedState) {
	c.lock.Lock()
	defer c.lock.Unlock()
	newest := c.states[len(c.states)-1]
	c.states = slices.DeleteFunc(c.states, func(entry *catalogEntry) bool {
		height := entry.getHeight()
		age := newest.getHeight()/c.snapshotInterval - height/c.snapshotInterval
		isBeingRead := age == 2 && entry.lastReadHeight >= height+c.snapshotInterval
		isNeeded := age < 2 || isBeingRead || height == newest.manifest.checkpointSnapshotHeight
		if entry == newest || c.isSnapshotHeight(height) && isNeeded {
			return false
		}
		obsolete = append(obsolete, entry.storedState)
		return true
	})
	c.updateFileBytes()
	return obsolete
}

func (c *catalog) updateFileBytes() {
	sizeByID := map[uint64]int{}
	for _, entry := range c.states {
		sizeByID[entry.layout.id] = entry.layout.fileSize
		for _, f := range entry.layout.listDataFiles() {
			sizeByID[f.id] = f.size
		}
	}
	c.fileBytes = int64(len(c.states) * maxHeadSize)
	for _, size := range sizeByID {
		c.fileBytes += int64(size)
	}
}

func (c *catalog) getFileBytes() int64 {
	c.lock.Lock()
	defer c.lock.Unlock()
	return c.fileBytes
}

// listFileNames returns the names of the heads, layouts and data files of all states.
func (c *catalog) listFileNames() map[string]bool {
	c.lock.Lock()
	states := slices.Clone(c.states)
	c.lock.Unlock()
	names := map[string]bool{}
	for _, entry := range states {
		names[entry.getHeadName()], names[entry.layout.getName()] = true, true
		for _, f := range entry.layout.listDataFiles() {
			names[f.getName()] = true
		}
	}
	return names
}

// getRetainedHeight returns the height of the oldest state. Until a
// checkpoint names a snapshot it is 0, because peers then need every block.
func (c *catalog) getRetainedHeight() chain.Height {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.states[len(c.states)-1].manifest.checkpointSnapshotHeight == 0 {
		return 0
	}
	return c.states[0].getHeight()
}

// findSnapshot returns the snapshot at height.
func (c *catalog) findSnapshot(height chain.Height, isPeerRead bool) (*storedState, error) {
	c.lock.Lock()
	defer c.lock.Unlock()
	for _, entry := range c.states {
		if entry.getHeight() == height && c.isSnapshotHeight(height) {
			if isPeerRead {
				entry.lastReadHeight = c.states[len(c.states)-1].getHeight()
			}
			return entry.storedState, nil
		}
	}
	return nil, fmt.Errorf("%w: height %d", application.ErrSnapshotUnavailable, height)
}
