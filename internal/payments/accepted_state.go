package payments

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// acceptedStateFileName is the file that says whether acceptedFileName is complete. It holds getSyncedState after
	// a clean stop, and the mount id while writes are unsynced. Any other content means that ids may be missing.
	acceptedStateFileName = "accepted-state"
	forwardLifetimeBlocks = mempool.ForwardLifetimeBlocks
)

// loadState sets mayLackIDs, and durably replaces the state before the first id is written.
// A missing file counts as a loss if hasBlocks is set. The receiver stays usable after an error.
func (a *acceptedIDs) loadState(hasBlocks bool) error {
	if identifier, isSupported := a.fileSystem.(storage.MountIdentifier); isSupported {
		a.mountID = identifier.GetMountID(a.directory)
	}
	state, err := storage.ReadFile(a.fileSystem, filepath.Join(a.directory, acceptedStateFileName))
	isNewHome := errors.Is(err, fs.ErrNotExist) && !hasBlocks
	if isNewHome || (!a.isNewFile && len(state) != 0 && (string(state) == a.getSyncedState() || string(state) == a.mountID)) {
		return a.writeState(a.mountID)
	}
	a.mayLackIDs.Store(true)
	return a.writeState("")
}

// getSyncedState names the inode and change time of acceptedFileName, which a restore of a backup changes. It is empty after an error.
func (a *acceptedIDs) getSyncedState() string {
	identity, err := a.fileSystem.GetIdentity(filepath.Join(a.directory, acceptedFileName))
	if err != nil {
		return ""
	}
	return fmt.Sprintf("synced %d %d", identity.Inode, identity.ChangeTime)
}

// writeState truncates the file first, so an interrupted call leaves a state that reports a loss.
func (a *acceptedIDs) writeState(state string) error {
	file, err := a.fileSystem.Create(filepath.Join(a.directory, acceptedStateFileName))
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(state), 0)
	return errors.Join(err, file.Sync(), file.Close(), a.fileSystem.SyncDirectory(a.directory))
}

// isComplete reports whether the file has the id of every accepted transfer that may be pending. It requires the mutex.
func (a *acceptedIDs) isComplete() bool {
	return !a.mayLackIDs.Load() && !a.hasFailedWrite && a.periodByteCounts[0]+a.periodByteCounts[1] < maxAcceptedBytes
}

// updateState calls update, and writes the state if that has changed isComplete. It requires the mutex.
func (a *acceptedIDs) updateState(update func()) error {
	wasComplete := a.isComplete()
	update()
	switch {
	case a.file == nil || a.isComplete() == wasComplete:
		return nil
	case wasComplete:
		return a.writeState("")
	}
	return a.writeState(a.mountID)
}

// markIDsLost records that the file may be older than the node's last process, or a replacement.
func (a *acceptedIDs) markIDsLost() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.updateState(func() { a.mayLackIDs.Store(true) })
}

// expireIDs records that height is final, and that no transfer of an earlier process can still be pending.
func (a *acceptedIDs) expireIDs(height chain.Height) error {
	if height < a.periodEndHeight && !a.mayLackIDs.Load() {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.updateState(func() {
		a.mayLackIDs.Store(false)
		if height >= a.periodEndHeight {
			a.periodEndHeight, a.periodByteCounts = height+forwardLifetimeBlocks, [2]int{0, a.periodByteCounts[0]}
		}
	})
}
