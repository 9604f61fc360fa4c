package payments

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/bulrush-network/bulrush/internal/payments/mempool"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// acceptedStateFileName is the file that says whether acceptedFileName is complete. It holds syncedState after
	// a clean stop, and the mount id while writes are unsynced. Any other content means that ids may be missing.
	acceptedStateFileName = "accepted-state"
	syncedState           = "synced"
	// forwardLifetimeBlocks is the number of blocks after which the peers have executed or expired a forwarded transfer.
	forwardLifetimeBlocks = 2 * mempool.ExpiryRounds
)

// loadState sets mayLackIDs, and durably replaces the state before the first id is written.
// A missing file counts as a loss if hasBlocks is set. The receiver stays usable after an error.
func (a *acceptedIDs) loadState(hasBlocks bool) error {
	if identifier, isSupported := a.fileSystem.(storage.MountIdentifier); isSupported {
		a.mountID = identifier.GetMountID(a.directory)
	}
	state, err := storage.ReadFile(a.fileSystem, filepath.Join(a.directory, acceptedStateFileName))
	isNewHome := errors.Is(err, fs.ErrNotExist) && !hasBlocks
	if isNewHome || string(state) == syncedState || (a.mountID != "" && string(state) == a.mountID) {
		return a.writeState(a.mountID)
	}
	a.mayLackIDs.Store(true)
	return a.writeState("")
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

// expireLostIDs records that no transfer of an earlier process can still be pending.
func (a *acceptedIDs) expireLostIDs() error {
	if !a.mayLackIDs.CompareAndSwap(true, false) {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.file == nil || a.hasFailedWrite {
		return nil
	}
	return a.writeState(a.mountID)
}
