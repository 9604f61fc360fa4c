package ledger

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

const (
	// maxHeadSize covers a head without the hashes of the replay set, and the version and checksum of its layout.
	maxHeadSize   = 1280
	secondsPerDay = 24 * 60 * 60
)

// catalog lists the stored states and decides which are obsolete. It keeps:
//
//   - the newest state, which a restart loads;
//   - the two newest snapshots, one of which is the committed one;
//   - the snapshot before those, if a peer read it since the previous snapshot was written;
//   - the snapshot that the last checkpoint names.
//
// For proofs alone, it also keeps:
//
//   - the activation state, which is the last one before rules version 2;
//   - on an archive node, the first snapshot of each UTC day of block time.
type catalog struct {
	snapshotInterval chain.Height
	isArchive        bool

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

func (c *catalog) addState(added *storedState) {
	c.lock.Lock()
	defer c.lock.Unlock()
	position := sort.Search(len(c.states), func(index int) bool { return c.states[index].getHeight() > added.getHeight() })
	c.states = slices.Insert(c.states, position, &catalogEntry{storedState: added})
	c.updateFileBytes()
}

// listStates returns the states in ascending order.
func (c *catalog) listStates() []*storedState {
	c.lock.Lock()
	defer c.lock.Unlock()
	states := make([]*storedState, len(c.states))
	for position, entry := range c.states {
		states[position] = entry.storedState
	}
	return states
}

// isNeededForRecovery reports whether a restart or a peer may continue from entry.
func (c *catalog) isNeededForRecovery(entry *catalogEntry) bool {
	newest, height := c.states[len(c.states)-1], entry.getHeight()
	age := newest.getHeight()/c.snapshotInterval - height/c.snapshotInterval
	isBeingRead := age == 2 && entry.lastReadHeight >= height+c.snapshotInterval
	return entry == newest || c.isSnapshotHeight(height) && (age < 2 || isBeingRead || height == newest.manifest.checkpointSnapshotHeight)
}

// getDay returns the UTC day of the block time of commit.
func getDay(commit *chain.Commit) uint64 { return commit.Time.ToSeconds() / secondsPerDay }

// removeObsolete removes and returns the states that are no longer kept.
func (c *catalog) removeObsolete() (obsolete []*storedState) {
	c.lock.Lock()
	defer c.lock.Unlock()
	var kept []*catalogEntry
	var nextDay uint64
	roots := c.states[len(c.states)-1].manifest.roots
	for _, entry := range c.states {
		commit := &entry.manifest.commit
		day := getDay(commit)
		isFirstOfDay := commit.IsExtended && c.isSnapshotHeight(commit.Height) && day >= nextDay
		if isFirstOfDay {
			nextDay = day + 1
		}
		isActivation := roots != nil && commit.Height == roots.ActivationHeight
		if c.isNeededForRecovery(entry) || isActivation || c.isArchive && isFirstOfDay {
			kept = append(kept, entry)
		} else {
			obsolete = append(obsolete, entry.storedState)
		}
	}
	c.states = kept
	c.updateFileBytes()
	return obsolete
}

func (c *catalog) updateFileBytes() {
	sizeByID := map[uint64]int{}
	c.fileBytes = 0
	for _, entry := range c.states {
		c.fileBytes += int64(maxHeadSize + len(entry.manifest.replayHashes)*hashSize)
		sizeByID[entry.layout.id] = entry.layout.fileSize
		for _, f := range entry.listDataFiles() {
			sizeByID[f.id] = f.size
		}
	}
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
	names := map[string]bool{}
	for _, entry := range c.listStates() {
		names[entry.getHeadName()], names[entry.layout.getName()] = true, true
		for _, f := range entry.listDataFiles() {
			names[f.getName()] = true
		}
	}
	return names
}

// getRetainedHeight returns the height of the oldest state that is needed for recovery. Until a
// checkpoint names a snapshot it is 0, because peers then need every block.
func (c *catalog) getRetainedHeight() chain.Height {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.states[len(c.states)-1].manifest.checkpointSnapshotHeight == 0 {
		return 0
	}
	return c.states[slices.IndexFunc(c.states, c.isNeededForRecovery)].getHeight()
}

// findState returns the state at height.
func (c *catalog) findState(height chain.Height) (*storedState, error) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if entry := c.findEntry(height); entry != nil {
		return entry.storedState, nil
	}
	return nil, fmt.Errorf("%w: height %d", application.ErrSnapshotUnavailable, height)
}

// recordPeerRead notes that a peer reads the state at height.
func (c *catalog) recordPeerRead(height chain.Height) {
	c.lock.Lock()
	defer c.lock.Unlock()
	if entry := c.findEntry(height); entry != nil {
		entry.lastReadHeight = c.states[len(c.states)-1].getHeight()
	}
}

func (c *catalog) findEntry(height chain.Height) *catalogEntry {
	for _, entry := range c.states {
		if entry.getHeight() == height {
			return entry
		}
	}
	return nil
}
