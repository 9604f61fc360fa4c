package migrate

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// ledgerStatePrefixes precede the height in the name of a stored ledger state: in the first release, and in later ones.
var ledgerStatePrefixes = []string{"state-", "head-"}

// unopenedLedger stands for a ledger that a full disk keeps from opening. It has no accounts, so it accepts no record.
type unopenedLedger struct {
	storedHeight chain.Height
}

func (u unopenedLedger) GetLastCommit() chain.Commit   { return chain.Commit{Height: u.storedHeight} }
func (unopenedLedger) GetRetainedHeight() chain.Height { return 0 }
func (unopenedLedger) GetDiskUsage() int64             { return 0 }

func (unopenedLedger) VerifyOutcomes(*chain.Commit, []byte, []byte) error {
	return fmt.Errorf("%w record: the ledger is not open", chain.ErrInvalid)
}

// FreeDiskSpace prunes blocks down to diskCap, after a migration or the conversion of the ledger has found the disk full.
// It keeps the blocks above the ledger's stored state. The home must not be an archive.
func (h *Home) FreeDiskSpace(diskCap int64, verifier chain.Verifier) error {
	height, err := h.findLedgerHeight()
	if height == 0 {
		return err
	}
	// A conversion keeps each old file until its replacement is durable.
	reservedBytes := 2 * (storage.MeasureDirectory(h.FS, h.getPath(ledgerDirectory)) + storage.MeasureDirectory(h.FS, h.getPath(signingDirectory)))
	config := h.buildStoreConfig()
	config.State, config.Verifier, config.DiskCap = unopenedLedger{height}, verifier, diskCap
	config.ReservedBytes = func() int64 { return reservedBytes }
	for _, name := range indexNames {
		config.UnopenedIndexBytes += storage.MeasureDirectory(h.FS, h.getPath(indexDirectory, name))
	}
	files, err := blockstore.OpenFiles(config)
	if err != nil {
		return err
	}
	return files.PruneFullDisk()
}

// findLedgerHeight returns the height of the newest stored state, or 0.
func (h *Home) findLedgerHeight() (newest chain.Height, err error) {
	names, err := h.listFiles(ledgerDirectory)
	for _, name := range names {
		for _, prefix := range ledgerStatePrefixes {
			digits, hasPrefix := strings.CutPrefix(name, prefix)
			if height, err := strconv.ParseUint(digits, 10, 63); hasPrefix && err == nil {
				newest = max(newest, chain.Height(height))
			}
		}
	}
	return newest, err
}

// MeasureLogConversion returns the free space that the write-ahead log needs when it is opened.
func (h *Home) MeasureLogConversion() int64 {
	directory := h.getPath(signingDirectory)
	if !wal.HasSingleFileVersion(h.FS, directory) {
		return 0
	}
	return 2 * storage.MeasureDirectory(h.FS, directory)
}
