package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// minRebuildInterval separates two rebuilds of the ledger. Damage that recurs sooner stops the node.
	minRebuildInterval = time.Hour
	// The scrubber reads scrubStepBytes after each scrubStepInterval, and pauses for scrubPassInterval after the last block.
	scrubStepBytes    = 512 << 10
	scrubStepInterval = 250 * time.Millisecond
	scrubPassInterval = time.Hour
	// readmissionInterval is the time between two attempts of readmitTransfers.
	readmissionInterval = 100 * time.Millisecond
)

// Run runs the node until ctx ends, and then returns nil after a clean shutdown. Any other result is the cause
// of a failed start or a fatal error. A node whose ledger is damaged starts again without it, and so rebuilds it.
// So does one whose key has joined or left the validator set, in its new role. Both keep the transfers that they have accepted.
func Run(ctx context.Context, options Options) error {
	var rebuildTime time.Time
	var pendingTransfers []transfer.Transfer
	for isFirstRun := true; ; isFirstRun = false {
		if !isFirstRun && options.RoleListener != nil {
			options.RoleListener.NoteStarting()
		}
		err := runUntilError(ctx, options, &pendingTransfers)
		if errors.Is(err, replica.ErrRoleChanged) {
			// The order to take a lease over was for the old key if the node has served with that. Otherwise it has waited for this epoch.
			options.TakesOver = options.TakesOver && errors.Is(err, errHasNotServed)
			continue
		}
		if !ledger.NeedsRebuild(err) || ctx.Err() != nil || options.rebuild != nil {
			return err
		}
		if ledger.FindSupersededFile(err) == "" {
			if time.Since(rebuildTime) < minRebuildInterval {
				return err
			}
			rebuildTime = time.Now()
		}
		if repairErr := repairLedger(options, err); repairErr != nil {
			return errors.Join(err, repairErr)
		}
	}
}

// readmitTransfers moves transfers into the pool once the node takes any, unless they have been ordered or have expired.
func (n *node) readmitTransfers(ctx context.Context, transfers *[]transfer.Transfer) {
	for len(*transfers) != 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readmissionInterval):
			*transfers = n.payments.ReadmitTransfers(*transfers)
		}
	}
}

// repairLedger removes the damaged file of an earlier state, or else sets the whole ledger aside.
func repairLedger(options Options, cause error) (err error) {
	opened, err := home.Open(options.Home)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	logQueue := startLogQueue(cmp.Or(options.LogOutput, io.Writer(os.Stderr)))
	defer logQueue.Close()
	logger := newLogger(logQueue, opened.Config.Log)
	if path := ledger.FindSupersededFile(cause); path != "" {
		logger.Error("an earlier state of the ledger is damaged; the node starts again without it", "file", path)
		return os.RemoveAll(path)
	}
	if err := checkRebuildSpace(opened); err != nil {
		return err
	}
	logger.Error("the ledger is damaged; the node rebuilds it by itself from its blocks and peers", "cause", cause)
	return ledger.SetAsideFiles(storage.OSFS{}, opened.GetPath(home.LedgerDirectory))
}

// checkRebuildSpace fails if a second ledger would exceed the disk cap. Pruning reserves that space if it can.
// It deletes the stored outcomes and seals if that makes the space.
// Only the operator may delete the damaged ledger instead, because no peer may hold its accounts.
func checkRebuildSpace(opened *home.Home) error {
	if opened.Config.Storage.Archive {
		return nil
	}
	requiredBytes := sumFileSizes(opened.GetPath(home.LedgerDirectory))
	for _, directory := range []string{home.LedgerDirectory, home.BlocksDirectory, home.IndexDirectory, home.SigningDirectory} {
		requiredBytes += sumFileSizes(opened.GetPath(directory))
	}
	// With files that are set aside already, SetAsideFiles removes the present ones.
	if ledger.HasSetAsideFiles(storage.OSFS{}, opened.GetPath(home.LedgerDirectory)) {
		return nil
	}
	diskCap := int64(opened.Config.Storage.DiskCap)
	var removed []string
	for _, directory := range payments.ListOptionalDirectories(opened.GetPath(home.IndexDirectory)) {
		if requiredBytes > diskCap {
			requiredBytes, removed = requiredBytes-sumFileSizes(directory), append(removed, directory)
		}
	}
	if requiredBytes > diskCap {
		return fmt.Errorf("an automatic rebuild needs a storage.disk_cap of %d bytes, but it is %d", requiredBytes, diskCap)
	}
	for _, directory := range removed {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	return nil
}

// sumFileSizes returns the size of the readable files in and below directory.
func sumFileSizes(directory string) (size int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.IsDir() {
			size += sumFileSizes(filepath.Join(directory, entry.Name()))
		} else if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}

// runScrubber reads every sealed block file again and again, so that damage is found while peers still hold the blocks.
func (n *node) runScrubber(ctx context.Context) error {
	for height, delay := chain.Height(1), scrubStepInterval; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		next, err := n.store.CheckBlocks(height, scrubStepBytes)
		if err != nil {
			n.logger.Warn("cannot check a block file", "error", err)
		}
		if height, delay = next, scrubStepInterval; next == 0 {
			height, delay = 1, scrubPassInterval
		}
	}
}
