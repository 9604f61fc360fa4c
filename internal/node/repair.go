package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/ledger"
	"github.com/bulrush-network/bulrush/internal/storage"
)

const (
	// minRebuildInterval separates two rebuilds of the ledger. Damage that recurs sooner stops the node.
	minRebuildInterval = time.Hour
	// The scrubber reads scrubStepBytes after each scrubStepInterval, and pauses for scrubPassInterval after the last block.
	scrubStepBytes    = 512 << 10
	scrubStepInterval = 250 * time.Millisecond
	scrubPassInterval = time.Hour
)

// Run runs the node until ctx ends, and then returns nil after a clean shutdown. Any other result is the cause
// of a failed start or a fatal error. A node whose ledger is damaged starts again without it, and so rebuilds it.
func Run(ctx context.Context, options Options) error {
	for rebuildTime := (time.Time{}); ; rebuildTime = time.Now() {
		err := runUntilError(ctx, options)
		if !ledger.NeedsRebuild(err) || ctx.Err() != nil || options.rebuild != nil || time.Since(rebuildTime) < minRebuildInterval {
			return err
		}
		if repairErr := setLedgerAside(options, err); repairErr != nil {
			return errors.Join(err, repairErr)
		}
	}
}

func setLedgerAside(options Options, cause error) error {
	opened, err := home.Open(options.Home)
	if err != nil {
		return err
	}
	logQueue := startLogQueue(cmp.Or(options.LogOutput, io.Writer(os.Stderr)))
	defer logQueue.Close()
	newLogger(logQueue, opened.Config.Log).Error("the ledger is damaged; the node rebuilds it by itself from its blocks and peers", "cause", cause)
	return errors.Join(ledger.SetAsideFiles(storage.OSFS{}, opened.GetPath(home.LedgerDirectory)), opened.Close())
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
