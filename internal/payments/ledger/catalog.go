package ledger

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// catalog lists the state files, serves those that are snapshots and removes obsolete ones. It keeps:
//
//   - the newest state, which a restart loads;
//   - the two newest snapshots, one of which is the committed one;
//   - the snapshot before those, if a peer read it since the previous snapshot was written;
//   - the snapshot that the last checkpoint names.
type catalog struct {
	directory        *directory
	snapshotInterval chain.Height

	lock sync.Mutex
	// states is ordered by height.
	states []*catalogEntry
	// restoreHeight and restoreBytes describe the restore file. Both are 0 if there is none.
	restoreHeight chain.Height
	restoreBytes  int64
}

type catalogEntry struct {
	manifest *manifest
	// lastReadHeight is the height of the newest state when a peer last read this one.
	lastReadHeight chain.Height
}

// loadCatalog reads the manifests of all state files and removes temporary files.
func loadCatalog(directory *directory, network *chain.Network, chunkSize int) (*catalog, error) {
	c := &catalog{directory: directory, snapshotInterval: network.Parameters.SnapshotInterval}
	if err := errors.Join(directory.removeFile(flushFileName), directory.removeFile(scratchFileName)); err != nil {
		return nil, err
	}
	// ReadDir sorts by name, and heights have a fixed width.
	entries, err := os.ReadDir(directory.path)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if height, isState := parseFileName(stateFilePrefix, entry.Name()); isState {
			m, err := readManifest(directory, network.ChainID, height, chunkSize)
			if err != nil {
				return nil, err
			}
			c.states = append(c.states, &catalogEntry{manifest: m})
		} else if height, isRestore := parseFileName(restoreFilePrefix, entry.Name()); isRestore {
			information, err := entry.Info()
			if err != nil {
				return nil, err
			}
			if err := c.setRestore(height, information.Size()); err != nil {
				return nil, err
			}
		}
	}
	return c, nil
}

func parseFileName(prefix, name string) (chain.Height, bool) {
	height, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64)
	return chain.Height(height), err == nil && name == formatFileName(prefix, chain.Height(height))
}

func (c *catalog) isSnapshotHeight(height chain.Height) bool {
	return height != 0 && height%c.snapshotInterval == 0
}

// getNewest returns the manifest of the newest state, or nil before the genesis state exists.
func (c *catalog) getNewest() *manifest {
	c.lock.Lock()
	defer c.lock.Unlock()
	if len(c.states) == 0 {
		return nil
	}
	return c.states[len(c.states)-1].manifest
}

// addState records the newest durable state and removes the files that it makes obsolete.
func (c *catalog) addState(m *manifest) error {
	for _, name := range c.replaceEntries(m) {
		if err := c.directory.removeFile(name); err != nil {
			return err
		}
	}
	return nil
}

func (c *catalog) replaceEntries(newest *manifest) (obsoleteNames []string) {
	c.lock.Lock()
	defer c.lock.Unlock()
	newestHeight := newest.commit.Height
	if len(c.states) == 0 || c.states[len(c.states)-1].manifest != newest {
		c.states = append(c.states, &catalogEntry{manifest: newest})
	}
	c.states = slices.DeleteFunc(c.states, func(entry *catalogEntry) bool {
		height := entry.manifest.commit.Height
		age := newestHeight/c.snapshotInterval - height/c.snapshotInterval
		isBeingRead := age == 2 && entry.lastReadHeight >= height+c.snapshotInterval
		if height == newestHeight || c.isSnapshotHeight(height) && (age < 2 || isBeingRead || height == newest.checkpointSnapshotHeight) {
			return false
		}
		obsoleteNames = append(obsoleteNames, getStateFileName(height))
		return true
	})
	if c.restoreHeight != 0 && c.restoreHeight <= newestHeight {
		obsoleteNames = append(obsoleteNames, formatFileName(restoreFilePrefix, c.restoreHeight))
		c.restoreHeight, c.restoreBytes = 0, 0
	}
	return obsoleteNames
}

// setRestore records the restore file for height and removes the one for any other height.
func (c *catalog) setRestore(height chain.Height, size int64) error {
	c.lock.Lock()
	previousHeight := c.restoreHeight
	c.restoreHeight, c.restoreBytes = height, size
	c.lock.Unlock()
	if previousHeight == 0 || previousHeight == height {
		return nil
	}
	return c.directory.removeFile(formatFileName(restoreFilePrefix, previousHeight))
}

// getRetainedHeight returns the height of the oldest state file. Until a
// checkpoint names a snapshot it is 0, because peers then need every block.
func (c *catalog) getRetainedHeight() chain.Height {
	c.lock.Lock()
	defer c.lock.Unlock()
	if c.states[len(c.states)-1].manifest.checkpointSnapshotHeight == 0 {
		return 0
	}
	return c.states[0].manifest.commit.Height
}

func (c *catalog) getDiskUsage(accountCount AccountIndex) int64 {
	c.lock.Lock()
	defer c.lock.Unlock()
	next := manifest{accountCount: accountCount, chunkSize: c.states[0].manifest.chunkSize}
	// Two indexes exist while one replaces the other.
	usage := int64(next.getAddressBytes()+2*getSlotCount(accountCount)*slotSize) + next.getStateFileSize() + c.restoreBytes
	for _, entry := range c.states {
		usage += entry.manifest.getStateFileSize()
	}
	return usage
}

// findSnapshot returns the manifest of the snapshot at height.
func (c *catalog) findSnapshot(height chain.Height, isPeerRead bool) (*manifest, error) {
	c.lock.Lock()
	defer c.lock.Unlock()
	for _, entry := range c.states {
		if entry.manifest.commit.Height == height && c.isSnapshotHeight(height) {
			if isPeerRead {
				entry.lastReadHeight = c.states[len(c.states)-1].manifest.commit.Height
			}
			return entry.manifest, nil
		}
	}
	return nil, fmt.Errorf("%w: height %d", application.ErrSnapshotUnavailable, height)
}

// ReadSnapshotManifest returns the manifest of the snapshot at height.
func (l *Ledger) ReadSnapshotManifest(height chain.Height) ([]byte, error) {
	m, err := l.catalog.findSnapshot(height, true)
	if err != nil {
		return nil, err
	}
	return m.encodeManifest(), nil
}

// ReadSnapshotChunk returns one chunk of the snapshot at height. An index out of
// range wraps application.ErrSnapshotUnavailable; a damaged chunk wraps ErrCorrupt.
func (l *Ledger) ReadSnapshotChunk(height chain.Height, index int) ([]byte, error) {
	m, err := l.catalog.findSnapshot(height, true)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= len(m.chunkHashes) {
		return nil, fmt.Errorf("%w: chunk %d of %d at height %d", application.ErrSnapshotUnavailable, index, len(m.chunkHashes), height)
	}
	chunk, err := readVerifiedChunk(l.directory, m, index)
	if err != nil {
		// The snapshot may have been removed since the look-up.
		if _, unavailable := l.catalog.findSnapshot(height, false); unavailable != nil {
			return nil, unavailable
		}
	}
	return chunk, err
}

func readVerifiedChunk(directory *directory, m *manifest, index int) ([]byte, error) {
	location, name := m.locateChunk(index), getStateFileName(m.commit.Height)
	if location.isAddresses {
		name = addressFileName
	}
	chunk, err := directory.readRange(name, int64(location.offset), location.size)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, os.ErrNotExist):
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil:
		return nil, err
	case hashChunk(chunk) != m.chunkHashes[index]:
		return nil, fmt.Errorf("%w: the %d bytes at offset %d of %s do not match their hash", ErrCorrupt, location.size, location.offset, name)
	}
	return chunk, nil
}
